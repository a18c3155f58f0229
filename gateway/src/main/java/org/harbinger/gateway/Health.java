package org.harbinger.gateway;

import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * What the members of a device's reply say about whether it works.
 *
 * <p>Vendors agree on no names, so words are matched wherever they stand in a key or a status, at any depth. Being out of
 * service rejects the sensor for sure, so a word that may be about something else, as in {@code "door": "closed"}, only
 * keeps the value from verifying.
 */
final class Health {
    private static final String FAULTS = "err|errno|errors?|errored|exception|faults?|faulty|fail|failed|failing"
            + "|failures?|invalid|bad|broken|malfunction|malfunctioning|defect|defective|corrupt|corrupted|unhealthy"
            + "|unreliable|nok|not_(ok|valid|ready|good|working|healthy)|out_of_range";

    private static final Pattern FAULT = holding(FAULTS);
    private static final Pattern NO_FAULT =
            Pattern.compile("(?<![^_])((no|not|without)_(" + FAULTS + ")|(" + FAULTS + ")_free)(?![^_])");
    /** These mean a fault as a status. As a key, one may be a setting. */
    private static final Pattern FAULTY_STATUS = holding("timeout|timed_out|critical|fatal|no_data|[45]\\d\\d");

    private static final Pattern PAST_FAULT = holding("last|previous|count|counter|total|rate");
    private static final Pattern PRECISION = holding("margin|std|standard|bound|bar|tolerance");
    private static final Pattern SOUND_KEY =
            Pattern.compile("(.*_)?(valid|validity|ok|success|successful|healthy|good|working|reliable)");

    private static final Pattern OLD = Pattern.compile("(.*_)?(stale|cached?|outdated|expired|old|last_known|stored)"
            + "(_(data|value|reading|sample|flag|hit))?");
    private static final Pattern FRESH_KEY = Pattern.compile("(.*_)?(fresh|live|realtime|real_time)");

    private static final Pattern SERVING_KEY = Pattern.compile("(is_)?(renting|in_service|operational)");
    private static final Pattern NOT_SERVING =
            Pattern.compile("(is_)?(out_of_(service|order)|not_in_service|(in_|under_)?maintenance(_mode)?)");
    /** These two say the same only of the device as a whole. */
    private static final Pattern ON_KEY = Pattern.compile("(is_)?(installed|online|enabled|active)");

    private static final Pattern OFF = Pattern.compile("(is_)?(offline|closed|disabled|inactive)");
    private static final Pattern DOUBTFUL_STATUS = holding("offline|closed|disabled|inactive|maintenance|disconnected"
            + "|unavailable|unknown|uncertain|suspect|degraded|warning|warming|warmup|calibrating|initiali[sz]ing");
    private static final Pattern DOUBTFUL_KEY = Pattern.compile(
            "(.*_)?(offline|disconnected|out_of_(service|order)|degraded|warming_up|calibrating|suspect|warnings?)");
    private static final Pattern READY_KEY =
            Pattern.compile("(.*_)?(renting|in_service|operational|online|connected|ready)");

    private static final Pattern STATUS_KEY = Pattern.compile("(.*_)?(status|quality)");
    private static final Pattern REPORTING_KEY = Pattern.compile("(.*_)?(status|quality|state|health|condition|result"
            + "|validity|flags?|message|msg|mode|alarms?|alerts?|reason|remarks?|notes?)(_(code|text|name))?");
    private static final Pattern WHOLE_DEVICE_KEY =
            Pattern.compile("(.*_)?(status|quality)|state|meta|metadata|data|properties|device|sensor|station");
    private static final Pattern NO = Pattern.compile("false|0|no|n|none|null|off|ok|");

    private boolean outOfService;
    private boolean faulty;
    private boolean old;
    private boolean doubtful;

    Health(JsonNode reply) {
        reply.forEachEntry((name, member) -> {
            if (!name.equals("value")) {
                note(Remarks.words(name), member, true, false);
            }
        });
    }

    boolean outOfService() {
        return outOfService;
    }

    boolean faulty() {
        return faulty;
    }

    /** Whether it calls the value old. */
    boolean old() {
        return old;
    }

    /** Whether something may be wrong with the value, though nothing says so plainly. */
    boolean doubtful() {
        return doubtful;
    }

    private void note(String key, JsonNode member, boolean ofTheDevice, boolean inAReport) {
        if (member.isNull()) {
            return;
        }
        boolean reports = inAReport || REPORTING_KEY.matcher(key).matches();
        String text = textOf(member);
        boolean no = NO.matcher(text).matches();
        if (!no && !(member.isContainer() && key.equals("cache"))) {
            noteClaim(withoutNegatedFaults(key), ofTheDevice);
        } else if (no && !text.equals("ok")) {
            noteDenial(withoutNegatedFaults(key), ofTheDevice);
        }
        if (reports && (member.isString() || key.matches("(.*_)?(status|code)"))) {
            String status = withoutNegatedFaults(text);
            noteClaim(status, ofTheDevice && STATUS_KEY.matcher(key).matches());
            faulty |= FAULTY_STATUS.matcher(status).matches();
            doubtful |= DOUBTFUL_STATUS.matcher(status).matches();
        }
        boolean whole = ofTheDevice && WHOLE_DEVICE_KEY.matcher(key).matches();
        member.forEachEntry((name, inner) -> note(Remarks.words(name), inner, whole, reports));
        if (member.isArray()) {
            member.forEach(inner -> note(key, inner, false, reports));
        }
    }

    private void noteClaim(String claim, boolean ofTheDevice) {
        boolean off = OFF.matcher(claim).matches();
        outOfService |= NOT_SERVING.matcher(claim).matches() || (off && ofTheDevice);
        old |= OLD.matcher(claim).matches();
        boolean fault =
                FAULT.matcher(claim).matches() && !PRECISION.matcher(claim).matches();
        faulty |= fault && !PAST_FAULT.matcher(claim).matches();
        doubtful |= fault || off || DOUBTFUL_KEY.matcher(claim).matches();
    }

    private void noteDenial(String key, boolean ofTheDevice) {
        boolean off = ON_KEY.matcher(key).matches();
        outOfService |= SERVING_KEY.matcher(key).matches() || (off && ofTheDevice);
        faulty |= SOUND_KEY.matcher(key).matches();
        old |= FRESH_KEY.matcher(key).matches();
        doubtful |= off || READY_KEY.matcher(key).matches();
    }

    private static String textOf(JsonNode member) {
        if (member.isContainer()) {
            return member.isEmpty() ? "" : "yes";
        }
        return member.isNumber() && member.numberValue().doubleValue() == 0 ? "0" : Remarks.words(member.asString());
    }

    private static String withoutNegatedFaults(String words) {
        return NO_FAULT.matcher(words).replaceAll("ok");
    }

    private static Pattern holding(String words) {
        return Pattern.compile("(.*_)?(" + words + ")(_.*)?");
    }
}
