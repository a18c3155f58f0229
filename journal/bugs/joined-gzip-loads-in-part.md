# Joined gzip files loaded in part

**How it showed.** An independent check, on real servers, joined three gzipped CSV files and damaged or cut the header of the second. The import took the first file's rows, and exited with 0.

**Cause.** Java's `GZIPInputStream` takes whatever follows a part, and is not a sound header, for the end of the file.

**Fix.** Import refuses such bytes: first by unzipping with Commons Compress, and [now](gzip-extra-field-refused.md) by a check of its own. A backup is written as one part, so its reader is left as it is.

**What failed first.** The first attempt passed.

**Test.** `JoinedGzipTest` cuts and zeroes a second part at every length. Both cases fail without the fix. The check's five files were imported again into a real server: the whole one loaded, and the four others changed nothing.

**Checked.** An independent check imported the five files of the report into a real server with 2d5ba659: the whole one loaded, and the four others changed nothing. In dry runs of ten more, three damaged ones were refused, and six sound ones loaded, with a header checksum, a name, empty parts, or the marks of macOS, Windows and bgzip. One whose extra field is not made of subfields is called damaged, where aa481e6 loads it.

**What remains.** A file that is cut exactly between two parts is a whole gzip file: see [lookalike-files](lookalike-files.md).

**Cost.** A gzipped file with anything after its last part, even zeros, is refused; unpacking it is the way on. Not timed.
