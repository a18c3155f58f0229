package org.harbinger.index.probe;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import org.harbinger.protocol.wire.Report;

/** Reads a gateway's report in bounded memory. An empty outcome takes two bytes in a frame, and about 70 once parsed. */
final class Reports {
    /** More than the probes of one request. */
    static final int MOST_OUTCOMES = 4_096;

    private static final int SMALL_FRAME_BYTES = 1_024;

    private static final Parser<Report> PARSER = DiscardUnknownFieldsParser.wrap(Report.parser());

    private Reports() {}

    /** Leaves out the outcomes and wake-ups that are over the limit, as if they had been lost. */
    static Report parse(byte[] frame) throws IOException {
        if (frame.length <= SMALL_FRAME_BYTES) {
            return PARSER.parseFrom(frame);
        }
        CodedInputStream in = CodedInputStream.newInstance(frame);
        ByteString.Output kept = ByteString.newOutput();
        CodedOutputStream out = CodedOutputStream.newInstance(kept);
        int outcomes = 0;
        int wakeUps = 0;
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            int field = WireFormat.getTagFieldNumber(tag);
            if ((field == Report.OUTCOMES_FIELD_NUMBER && ++outcomes > MOST_OUTCOMES)
                    || (field == Report.WAKE_UPS_FIELD_NUMBER && ++wakeUps > MOST_OUTCOMES)) {
                in.skipField(tag);
            } else {
                in.skipField(tag, out);
            }
        }
        out.flush();
        return PARSER.parseFrom(kept.toByteString());
    }
}
