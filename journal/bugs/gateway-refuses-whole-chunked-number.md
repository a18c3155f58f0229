# A chunked number that ended twice was refused

**How it showed.** An independent check of the fixes to connectors found it (`adb4a9b2:lab/bugs/connectors/gateway_refuses_whole_chunked_number.py`). No release had it.

**Cause.** The check for a number that `Content-Length` cuts short took the second last chunk for more digits.

**Fix.** It does not apply to chunked replies.

**Test.** `DeviceRadioTest.aChunkedNumberMayEndTwice`.
