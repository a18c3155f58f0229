# A binary HTTP reply was read as digits

**How it showed.** An independent check found it, with a real server and the reference gateway. An air monitor that answered 55 as two binary bytes was a `verified-match` for `lt=12`, with the reading 7. So were values in CBOR and MessagePack.

**Cause.** The bytes for 48 to 57 are those of the digits. Only the CoAP link looked at the stated format. And the JSON parser takes zero bytes for a sign of UTF-16 or UTF-32.

**Fix.** Under a `Content-Type` that is neither text nor JSON, only a JSON object is read. On either link, a bare value with a zero byte in it is no reply.
A single byte with no stated type cannot be told from the digit that the manual allows, and is still read as that.

**Test.** `BinaryReplyTest`; its seven binary cases fail without the fix.

**Checked.** An independent check reran the seven replies of the report with a real server and the gateway of 2d5ba659, and none verified. Of 20 more, no binary one verified, and a bare 7 did under text and JSON types, with no type, and after a byte-order mark. A bare 7 under the mistaken types `plain/text`, `text` and `application/text` is now no reply.

**Cost.** A device that sends a bare number as `application/octet-stream`, or ends one with a zero byte, now gives no reply. It must send plain text, or `{"value": 7}`.
