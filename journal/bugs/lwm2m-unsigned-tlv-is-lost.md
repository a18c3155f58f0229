# An unsigned 200 in one byte of TLV gave no reading

**Found by.** An independent check of the LwM2M gateway.

**How it showed.** It was read as 1.8e19, which is impossible. By reading, a boolean of 0xFF was taken for false.

**Cause.** Leshan read the bytes as signed, and widened them first.

**Fix.** `Tlv` reads each type by the lengths and values that it allows, and refuses the rest.

**Test.** `SamplesTest.bytesAreReadByTheRegisteredVersionOrNotAtAll`.

**Cost.** A whole number of 3, 5, 6 or 7 bytes, which the standard does not allow, is no longer read.
