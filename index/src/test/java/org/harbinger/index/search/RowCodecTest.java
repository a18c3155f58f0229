package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class RowCodecTest {
    /** 0.5.0 never sets the highest bit of a row's first byte. */
    @Test
    void anUncheckedRowFromTheLastReleaseStillCountsInItsGroup() {
        Rows distrusted = new Rows(1);
        var _ = distrusted.add(new byte[] {'a'}, Label.UNCHECKED, 0.5f);
        byte[] bytes = RowCodec.encode(distrusted, RowCodec.Rejected.WHOLE, 0).toByteArray();
        assertThat(RowCodec.decode(ByteString.copyFrom(bytes), 0).trustedChance(0))
                .isNaN();

        bytes[Integer.BYTES] &= 0x7f;

        assertThat(RowCodec.decode(ByteString.copyFrom(bytes), 0).trustedChance(0))
                .isEqualTo(0.5f);
    }
}
