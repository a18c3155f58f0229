package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.protocol.wire.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MoreRemarksTest {
    private static final long SENT = 1_800_000_000_000L;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"errcode\": 40001",
                "\"errmsg\": \"sensor failure\"",
                "\"errorcode\": 5",
                "\"ERRORMESSAGE\": \"fan\"",
                "\"status\": false",
                "\"result\": false",
                "\"status\": -1",
                "\"code\": 500",
                "\"valid\": \"invalid\"",
                "\"sensor\": \"error\"",
                "\"sensor\": \"offline\"",
                "\"data\": \"stale\"",
                "\"source\": \"cache\"",
                "\"cache\": {\"hit\": true}",
                "\"staleSeconds\": 600",
                "\"stale_for\": 600",
                "\"elapsed\": 600",
                "\"seconds_since_reading\": 600",
                "\"message\": \"returning cached value\"",
                "\"status\": \"data is stale\"",
                "\"msg\": \"sensor not responding\"",
                "\"isvalid\": false",
                "\"status\": \"not renting\"",
                "\"status\": \"down\"",
                "\"status\": \"not available\"",
                "\"status\": \"suspended\"",
                "\"status\": \"dead\"",
                "\"status\": \"not operational\"",
                "\"status\": \"NOT_ACTIVE\"",
                "\"status\": \"not installed\"",
                "\"status\": \"non-operational\"",
                "\"status\": \"sensor not connected\"",
                "\"status\": \"no response\"",
                "\"station_closed\": true",
                "\"sensor_active\": false",
                "\"station_enabled\": false",
                "\"statusValue\": \"Not In Service\"",
                "\"statusValue\": \"closed\"",
                "\"minutes_since_reading\": 30",
                "\"msSinceLastRead\": 9000",
                "\"not_operational\": true",
                "\"not_connected\": true",
                "\"notActive\": true",
                "\"no_signal\": true",
                "\"is_station_closed\": true",
                "\"isDeviceActive\": false",
                "\"running\": false",
                "\"reachable\": false",
                "\"active\": \"inactive\"",
                "\"enabled\": \"disabled\"",
                "\"status\": \"not currently operational\"",
                "\"status\": \"no longer in service\"",
                "\"unavailable\": true",
                "\"not_available\": true",
                "\"inoperative\": true",
                "\"is_down\": true",
                "\"no_data\": true",
                "\"not_live\": true",
                "\"not_fresh\": true",
                "\"calibrated\": false",
                "\"responding\": false",
                "\"status\": \"isn't operational\"",
                "\"unresponsive\": true",
                "\"temporarily_unavailable\": true",
                "\"device_available\": false",
                "\"data_available\": false",
                "\"has_data\": false",
                "\"alive\": false",
                "\"unavailable\": \"probe unplugged\"",
                "\"unavailable\": {\"reason\": \"probe unplugged\"}",
                "\"unavailable\": [true]",
                "\"unavailable\": 2",
                "\"suspended\": \"by operator\"",
                "\"diagnostics\": {\"unavailable\": true}",
                "\"diagnostics\": {\"unresponsive\": true}",
                "\"system\": {\"down\": true}",
                "\"sensors\": [{\"dead\": true}]",
                "\"down\": 1",
                "\"down\": \"3 hours\"",
                "\"system\": {\"down\": 1}",
                "\"log\": {\"20270115\": 0}",
                "\"log\": {\"Jan 15\": 0}",
                "\"log\": {\"octobre 3\": 0}",
                "\"responsive\": false",
                "\"sensor_alive\": false",
                "\"is_data_available\": false",
                "\"readings\": {\"2027-01-15T07:50:00Z\": 0}",
                "\"1799999400\": 0",
                "\"samples\": [{\"1799999400000\": {\"n\": 0}}]",
                "\"2027-01-15 07:50\": 0",
                "\"log\": {\"07:50\": 0}",
                "\"age\": 0.0004",
                "\"age\": -1",
                "\"age\": null",
                "\"a\": [{\"b\": [{\"fault\": 1}]}]"
            })
    void aValueThatItsDeviceCallsOldOrFaultyIsNotFresh(String member) {
        assertThat(read(member)).as(member).isNotEqualTo(Result.RESULT_READING);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"door_status\": \"closed\"",
                "\"alarm_status\": \"inactive\"",
                "\"heater_status\": \"disabled\"",
                "\"alarm_status\": {\"active\": false}",
                "\"charger\": {\"in_service\": false}",
                "\"docks\": [{\"n\": 1, \"out_of_order\": true}, {\"n\": 2, \"out_of_order\": false}]"
            })
    void aWordAboutAPartRejectsNoSensor(String member) {
        assertThat(read(member)).as(member).isNotEqualTo(Result.RESULT_OUT_OF_SERVICE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"error\": {\"code\": 0, \"message\": \"\"}",
                "\"errors\": {\"crc\": 0, \"fan\": false}",
                "\"error\": \"no error\"",
                "\"error_message\": \"success\"",
                "\"status\": \"no errors\"",
                "\"air_quality\": \"bad\"",
                "\"air_quality\": \"unhealthy\"",
                "\"aqi\": {\"status\": \"critical\"}",
                "\"air_quality\": \"412\"",
                "\"peers\": {\"00:1b:44:11:3a:b7\": -70, \"356938035643809\": -81}",
                "\"tariff\": {\"08:00\": 2}",
                "\"forecast\": {\"2027-01-15T09:00:00Z\": 2}"
            })
    void aWorkingDeviceIsStillHeard(String member) {
        assertThat(read(member)).as(member).isIn(Result.RESULT_READING, Result.RESULT_STALE_READING);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"maintenance\": {\"due\": false, \"interval_days\": 90}",
                "\"maintenance\": \"not required\"",
                "\"maintenance\": \"ACME Ltd\"",
                "\"disabled\": 2",
                "\"enabled\": [true, true, false]",
                "\"disabled\": [false, true, false]",
                "\"active\": [1, 0, 1, 1]",
                "\"disabled\": [1, 4]",
                "\"closed\": [1]",
                "\"offline\": {\"count\": 3}",
                "\"closed\": \"Sundays\"",
                "\"installed\": \"\""
            })
    void aMemberThatIsNoPlainYesOrNoOnlyRaisesDoubt(String member) {
        assertThat(read(member)).as(member).isEqualTo(Result.RESULT_STALE_READING);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"\"is_renting\": 0", "\"is_renting\": \"False\"", "\"maintenance\": \"YES\"", "\"closed\": 1.0"})
    void aPlainOneRejects(String member) {
        assertThat(read(member)).as(member).isEqualTo(Result.RESULT_OUT_OF_SERVICE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"state\": \"not occupied\"",
                "\"door_closed\": true",
                "\"slots\": {\"1\": 0, \"2\": 1}, \"pm2.5\": 3",
                "\"link\": {\"up\": 12, \"down\": 48}",
                "\"not_fresh\": false",
                "\"link\": {\"up\": 1, \"down\": 1}, \"down\": \"48 kbit/s\"",
                "\"keep_alive\": false",
                "\"lanes\": {\"junction-1\": 1}",
                "\"peers\": {\"00:1b:44:11:3a:b7\": -70}",
                "\"availability\": \"unavailable\"",
                "\"docks_unavailable\": 2",
                "\"is_available\": false",
                "\"fan_running\": false",
                "\"active\": \"yes\"",
                "\"alarm_active\": false"
            })
    void anEverydayNegationStillVerifies(String member) {
        assertThat(read(member)).as(member).isEqualTo(Result.RESULT_READING);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"broken_docks\": 1",
                "\"bikes_broken\": 1",
                "\"bikes\": {\"broken\": 1}",
                "\"faulty_slots\": [3, 4]",
                "\"docks\": [{\"n\": 1, \"fault\": true}]",
                "\"docks\": [{\"status\": \"error\"}]",
                "\"docks\": {\"3\": {\"status\": \"error\"}}",
                "\"docks\": {\"3\": {\"error\": \"jam\"}}",
                "\"crc_errors\": 2",
                "\"slots\": {\"slot_3\": {\"status\": \"faulty\"}}",
                "\"docks_status\": \"1 broken\"",
                "\"broken_docks\": \"1\"",
                "\"broken_bikes\": {\"electric\": 1}",
                "\"docks_with_errors\": 1",
                "\"fault_threshold_c\": 80",
                "\"pm25_quality\": \"bad\"",
                "\"level_status\": \"out of range\"",
                "\"signal_quality\": \"bad\"",
                "\"mqtt\": {\"state\": \"failed\"}",
                "\"bad_packets\": 1",
                "\"wifi\": {\"rssi\": -60, \"failed_connects\": 2}",
                "\"battery_ok\": false",
                "\"gps\": {\"valid\": false}",
                "\"fault_threshold\": 5",
                "\"fail_safe\": true",
                "\"relative_error\": 0.02"
            })
    void aFaultOfAPartOrAWordInASettingOnlyRaisesDoubt(String member) {
        assertThat(read(member)).as(member).isEqualTo(Result.RESULT_STALE_READING);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"dock_error\": true",
                "\"crc_error\": true",
                "\"crc_ok\": false",
                "\"bikes_valid\": false",
                "\"bikes_valid\": 0",
                "\"bikes_error\": 1",
                "\"bikes_state\": \"error\"",
                "\"bikes\": {\"health\": \"faulty\"}",
                "\"bikes_status_code\": 500",
                "\"measurement_status\": \"error\"",
                "\"water_level_quality\": \"bad\"",
                "\"pm25_status\": \"invalid\"",
                "\"docks_status\": \"2 sensor faulty\"",
                "\"docks\": {\"i2c\": {\"status\": \"error\"}}",
                "\"error_threshold_exceeded\": true",
                "\"bikes_status\": \"error\"",
                "\"bikes\": {\"status\": \"error\"}",
                "\"bikes_read_failed\": 1",
                "\"bikes\": {\"read_failed\": 1}",
                "\"docks\": {\"bus_failed\": 1}",
                "\"bikes_sensor_faulty\": 1",
                "\"bikes\": {\"error\": \"counter unreadable\"}",
                "\"docks\": {\"errors\": [\"bus timeout\"]}",
                "\"threshold_sensor_fault\": true",
                "\"mqtt\": {\"error\": \"no message yet\"}",
                "\"probe\": {\"valid\": false}"
            })
    void anyOtherStillSilences(String member) {
        assertThat(read(member)).as(member).isEqualTo(Result.RESULT_NO_REPLY);
    }

    @Test
    void oneFaultyDockWithANameDoesNotSilenceItsStation() {
        assertThat(read("\"docks\": {\"A3\": {\"status\": \"error\"}}")).isNotEqualTo(Result.RESULT_NO_REPLY);
    }

    @Test
    void aCountOfBadQualityIsNoReply() {
        assertThat(read("\"bikes_quality\": \"bad\"")).isEqualTo(Result.RESULT_NO_REPLY);
    }

    @Test
    void aTimeThatIsAKeyAgesTheValue() {
        byte[] body = "{\"value\": 7, \"log\": {\"1799999400\": 7}}".getBytes(StandardCharsets.UTF_8);
        assertThat(Payloads.read(body, OptionalLong.empty(), SENT, SENT + 200, new DeviceClock()))
                .isEqualTo(Reply.aged(7, 600_000));
    }

    private static Result read(String member) {
        byte[] body = ("{\"value\": 0, " + member + "}").getBytes(StandardCharsets.UTF_8);
        return Payloads.read(body, OptionalLong.empty(), SENT, SENT + 200, new DeviceClock())
                .result();
    }
}
