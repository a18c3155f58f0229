# An import published a device's login

**Found by.** An independent check of the connectors.

**How it showed.** `"http_header": {"Authorization": ...}` became an attribute that a caller with no key could read.

**Cause.** Only whole names were held back, and the flattened name was `http_header.Authorization`. A `url` inside `attributes`, or a URL with a login in another column, passed too.

**Fix.** Any part of `http_header` or of `url` is held back, and so is a URL with a login in any column outside an export's own attributes.

**Test.** `DeviceListTest.anImportShowsNoLoginThatJsonHasInAnotherShape`.

**Cost.** To keep such a column, name it in `--attributes`. What an earlier import published stays until the operator removes it.
