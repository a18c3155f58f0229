package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ReusedBufferTest {
    @Test
    void linesAreSentAsTheyWereAtTheCall() {
        VirtualTransport transport = new VirtualTransport();
        Operator operator =
                HarbingerClient.to("http://a").buildOn(() -> transport).operator("token");
        for (Consumer<byte[]> call :
                List.<Consumer<byte[]>>of(operator.pusher()::pushLines, operator::restoreSensors)) {
            byte[] buffer = "{\"id\":\"d\"}\n".getBytes(StandardCharsets.UTF_8);

            call.accept(buffer);
            Arrays.fill(buffer, (byte) ' ');
            transport.runMillis(100);

            assertThat(transport.lastBody).asString(StandardCharsets.UTF_8).isEqualTo("{\"id\":\"d\"}\n");
        }
    }
}
