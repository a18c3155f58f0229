package org.harbinger.gateway;

import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * What the members of a device's reply say about whether it works.
 *
 * <p>Vendors agree on no names, so words are matched wherever they stand in a key or a text, at any depth. Being out of
 * service rejects the sensor for sure, and a fault silences it. So a word that may be about something else, as in {@code
 * "door_status": "closed"}, only keeps the value from verifying.
 */
final class Health {
    private static final String FAULTS = "(is|has)?(err|error|fault)(code|msg|message|flag|text|no)?|errors|errored"
            + "|exception|faults|faulty|fail|failed|failing|failures?|invalid|bad|broken|malfunction|malfunctioning"
            + "|defect|defective|corrupt|corrupted|unhealthy|unreliable|nok|out_of_range"
            + "|not_(ok|valid|ready|good|working|healthy|responding)";

    private static final Pattern FAULT = holding(FAULTS);
    private static final Pattern NO_FAULT =
            Pattern.compile("(?<![^_])((no|not|without)_(" + FAULTS + ")|(" + FAULTS + ")_free)(?![^_])");
    /** These mean a fault as a status. As a key, one may be a setting. */
    private static final Pattern FAULTY_STATUS = holding("timeout|timed_out|fatal|no_data|[45]\\d\\d");

    private static final Pattern PAST_FAULT = holding("last|previous|count|counter|total|rate");
    /** A fault under such a key is in something that does not take the reading, or is only a setting's name. */
    private static final Pattern ASIDE = holding(
            "packets|(crc|tx|rx)_errors|wifi|battery|gps|ntp"
                    + "|threshold$|(fault|error)_threshold_([cfsv]|[cm]?m|ms|pct|percent)$|fault_detection|error_correction|fail_safe|relative_error");
    /** The reading may be of these, or come through them. So only a count of the broken, or one in a list, is aside. */
    private static final Pattern PARTS = holding("docks|bikes|slots|mqtt");

    private static final Pattern ONE_PART = Pattern.compile(
            "((dock|slot|bike|bay|stand)_?)?([a-z]?_?\\d+|\\d+_?[a-z])|((dock|slot|bike|bay|stand)_)?[a-z]");
    private static final Pattern BROKEN =
            holding("broken|faulty|defective|malfunctioning|bad|failed|failures|with_(errors|faults)");
    private static final Pattern SURELY_BROKEN = holding("broken|faulty|defective");
    /** As in "1 broken" or "dock 3 faulty". */
    private static final Pattern SOME_BROKEN = Pattern.compile("(.*_)?\\d{1,2}_" + SURELY_BROKEN.pattern());
    /** Beside one of these, it is the counting that has failed. */
    private static final Pattern COUNTING =
            holding("read|reads|reading|readout|measurement|sample|sensor|detector|bus|poll|query|scan|data|value");

    /** A verdict on what was measured. Only a bare word of failure counts there: a level may be "unhealthy", and the air "bad". */
    private static final Pattern VERDICT_KEY = Pattern.compile("(last_|water_|free_|available_|num_)?"
            + "((value|read|readout|measurement|sample|probe|detector|count|counter|level|occupancy|pm(25|2_5|10)?)"
            + "_(status|quality)|(docks|bikes|slots)_(available_|count_)?(quality|state|health|status_code))");

    private static final Pattern FAILURE = Pattern.compile("err|error|fault|faulty|failed|invalid|bad");

    /** What the keys that lead to a member are about. */
    private enum Subject {
        READING,
        PARTS,
        ASIDE
    }

    private static final Pattern PRECISION = holding("margin|std|standard|bound|bar|tolerance");
    private static final Pattern SOUND_KEY =
            Pattern.compile("(.*_)?(is)?(valid|validity|ok|success|successful|healthy|good|working|reliable)");

    private static final Pattern OLD =
            Pattern.compile("(.*_)?(is)?(stale|cached?|outdated|expired|old|last_known|stored)"
                    + "(_(data|value|reading|sample|flag|hit|for|since|s|ms|secs|seconds))?");
    private static final Pattern FRESH_KEY = Pattern.compile("(.*_)?(?<!not_)(fresh|live|realtime|real_time)");

    private static final String WHOLE = "(device|sensor|station|dock|bay|gauge|monitor|data|reading|service)";
    private static final Pattern OWNER = Pattern.compile("^(is_)?" + WHOLE + "_");

    private static final String ON = "renting|in_service|operational|installed|online|enabled|active";
    private static final Pattern ON_KEY = Pattern.compile("(is_)?(" + ON + ")");
    private static final String WORKS =
            ON + "|connected|reachable|running|functional|functioning|reporting|responding|responsive|alive|calibrated";
    private static final Pattern WORKS_KEY = Pattern.compile("(is_)?(" + WORKS + ")");
    private static final Pattern NOT_WORKING =
            holding("((not|isn_t)_([a-z]+ly_|yet_)?|no_longer_|non_?|un)(" + WORKS + "|fresh|live)|inoperative"
                    + "|no_(response|reply|signal|connection|contact|communication|service|reading|measurement|data)");
    private static final Pattern OFF = Pattern.compile("(is_)?(out_of_(service|order)|not_(in_service|renting)"
            + "|(in_|under_)?maintenance(_mode)?|offline|closed|disabled|inactive)");

    private static final Pattern DOUBTFUL_TEXT = holding("offline|disconnected|unreachable|unresponsive|maintenance"
            + "|out_of_(service|order)|stale|cached?|outdated|expired");
    private static final Pattern DOUBTFUL_STATUS = holding("closed|disabled|inactive|unavailable|not_available|unknown"
            + "|uncertain|suspect|degraded|warning|critical|warming|warmup|calibrating|initiali[sz]ing|down|dead"
            + "|suspended|stopped");
    /** As a whole key. In a longer one, such as {@code docks_unavailable}, these are about a part. */
    private static final Pattern ABSENT_KEY =
            Pattern.compile("(is_)?([a-z]+ly_)?(unavailable|not_available|unresponsive|down|dead|suspended|stopped)");

    /** Under {@code down}, this is a link's rate, unless it is a length of time. */
    private static final Pattern AMOUNT =
            Pattern.compile("(?i)\\d[\\d.]*+ ?+(?!(s|h|d|secs?|seconds?|mins?|minutes?|hrs?|hours?|days?)\\b)");

    private static final Pattern SYSTEM_KEY = Pattern.compile("system|diagnostics");

    private static final Pattern DOUBTFUL_KEY = Pattern.compile(
            "(.*_)?(offline|disconnected|out_of_(service|order)|degraded|warming_up|calibrating|suspect|warnings?)");
    private static final Pattern READY_KEY = Pattern.compile(
            "(.*_)?(renting|in_service|operational|online|connected|ready)|status|result|has_data|(is_)?(device|sensor|data)_available");

    private static final Pattern STATUS_KEY = Pattern.compile("(" + WHOLE + "_)?(status|quality)");
    private static final Pattern REPORTING_KEY = Pattern.compile(
            "code|(.*_)?(status|quality|state|health|condition"
                    + "|result|validity|flags?|message|msg|mode|alarms?|alerts?|reason|remarks?|notes?)(_(code|text|name|value|label|description))?");
    private static final Pattern WHOLE_DEVICE_KEY = Pattern.compile(
            WHOLE + "|(" + WHOLE + "_)?(status|quality|state|health|flags?|code|meta|metadata|properties)(_code)?");
    /** Bad air is a reading, and Bad Homburg a place. */
    private static final Pattern NOT_ABOUT_HEALTH_KEY = Pattern.compile("(air|water)_quality(_index)?|aqi|iaq");

    private static final Pattern NAME_KEY =
            Pattern.compile("(.*_)?(name|title|address|street|city|site|location|place|id|url|unit)");
    private static final Pattern NO = Pattern.compile("false|0|no|n|none|null|off|");
    /** Other members, as in {@code "closed": "Sundays"} or a blank date, are no answer to their key. */
    private static final Pattern PLAIN =
            Pattern.compile("true|yes|y|on|false|no|n|off|[01](\\.0)?", Pattern.CASE_INSENSITIVE);

    private static final Pattern FINE = Pattern.compile("ok|success");

    private boolean outOfService;
    private boolean faulty;
    private boolean old;
    private boolean doubtful;

    Health(JsonNode reply) {
        reply.forEachEntry((name, member) -> {
            if (!name.equals("value")) {
                note(Remarks.words(name), member, true, false, false, Subject.READING);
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

    /** {@code ofTheDevice} while every key that leads here names the device as a whole. */
    private void note(
            String key, JsonNode member, boolean ofTheDevice, boolean inAReport, boolean inAList, Subject outer) {
        if (member.isNull()
                || (member.isValueNode() && NOT_ABOUT_HEALTH_KEY.matcher(key).matches())) {
            return;
        }
        boolean cache = member.isObject() && key.equals("cache");
        Subject subject = subjectOf(key, member, outer);
        boolean aside = subject == Subject.ASIDE;
        // A list may have a flag for each slot, or name the slots.
        boolean plain = !inAList
                && member.isValueNode()
                && PLAIN.matcher(member.asString().strip()).matches();
        if (affirms(member) && !cache) {
            noteClaim(withoutNegatedFaults(key), ofTheDevice && plain, aside);
            boolean rate = key.equals("down")
                    && !(ofTheDevice && plain)
                    && AMOUNT.matcher(member.asString("")).lookingAt();
            doubtful |= !rate && ABSENT_KEY.matcher(withoutOwner(key)).matches();
        } else if (member.isValueNode() && NO.matcher(textOf(member)).matches()) {
            noteDenial(withoutNegatedFaults(key), ofTheDevice && plain, aside);
        }
        boolean reports = inAReport
                || REPORTING_KEY.matcher(key).matches()
                || WORKS_KEY.matcher(withoutOwner(key)).matches();
        boolean whole = ofTheDevice && WHOLE_DEVICE_KEY.matcher(key).matches();
        if (reports && (member.isString() || (member.isNumber() && key.matches("(.*_)?(status|code)")))) {
            noteStatus(textOf(member), whole, whole && STATUS_KEY.matcher(key).matches());
            faulty |= subject == Subject.PARTS && key.matches("(.*_)?status") && isFaultOfAll(textOf(member));
            doubtful |= member.isNumber() && member.numberValue().doubleValue() < 0;
        } else if (member.isString() && !NAME_KEY.matcher(key).matches()) {
            noteText(textOf(member));
        }
        if (ofTheDevice && !inAList) {
            noteVerdicts(key, member);
        }
        member.forEachEntry((name, inner) ->
                note((cache ? "cache_" : "") + Remarks.words(name), inner, whole, reports, false, subject));
        if (member.isArray()) {
            member.forEach(inner -> note(key, inner, inner.isValueNode() && ofTheDevice, reports, true, subject));
        }
    }

    private void noteVerdicts(String key, JsonNode member) {
        faulty |= isFailure(key, member);
        if (PARTS.matcher(key).matches()) {
            member.forEachEntry((name, inner) -> faulty |= isFailure(key + "_" + Remarks.words(name), inner));
        } else if (SYSTEM_KEY.matcher(key).matches() && !member.has("up")) {
            doubtful |= member.path("down").asString("").equals("1");
        }
    }

    private static boolean isFailure(String key, JsonNode member) {
        return member.isValueNode()
                && VERDICT_KEY.matcher(key).matches()
                && !(key.startsWith("pm") && textOf(member).equals("bad"))
                && (FAILURE.matcher(textOf(member)).matches()
                        || (key.endsWith("_code") && textOf(member).matches("[45]\\d\\d")));
    }

    private static boolean isFaultOfAll(String status) {
        return isFault(status)
                && (!SOME_BROKEN.matcher(status).matches()
                        || COUNTING.matcher(status).matches());
    }

    private static Subject subjectOf(String key, JsonNode member, Subject outer) {
        if (outer == Subject.ASIDE || ASIDE.matcher(key).matches()) {
            return Subject.ASIDE;
        }
        boolean ofParts = PARTS.matcher(key).matches();
        if (!ofParts && outer == Subject.READING) {
            return Subject.READING;
        }
        boolean listsThem = member.isArray() && ofParts && !FAULT.matcher(key).matches();
        boolean spellsCounts = member.isObject()
                ? member.valueStream().allMatch(JsonNode::isNumber)
                : member.asString("").matches("\\d+");
        boolean countsBroken = (member.isNumber()
                        || member.isArray()
                        || (spellsCounts && SURELY_BROKEN.matcher(key).matches()))
                && BROKEN.matcher(key).matches()
                && !COUNTING.matcher(key).matches();
        boolean oneOfThem = member.isObject() && ONE_PART.matcher(key).matches();
        return listsThem || oneOfThem || countsBroken ? Subject.ASIDE : Subject.PARTS;
    }

    /** A key whose member says yes; {@code surely} if it does so plainly, and of the whole device. */
    private void noteClaim(String key, boolean surely, boolean aside) {
        boolean fault = FAULT.matcher(key).matches() && !PRECISION.matcher(key).matches();
        outOfService |= OFF.matcher(key).matches() && surely;
        old |= OLD.matcher(key).matches();
        faulty |= fault && !aside && !PAST_FAULT.matcher(key).matches();
        doubtful |= fault
                || OFF.matcher(withoutOwner(key)).matches()
                || NOT_WORKING.matcher(key).matches()
                || DOUBTFUL_KEY.matcher(key).matches();
    }

    private void noteDenial(String key, boolean surely, boolean aside) {
        outOfService |= ON_KEY.matcher(key).matches() && surely;
        boolean unsound = SOUND_KEY.matcher(key).matches();
        faulty |= unsound && !aside;
        old |= FRESH_KEY.matcher(key).matches();
        doubtful |= unsound
                || WORKS_KEY.matcher(withoutOwner(key)).matches()
                || READY_KEY.matcher(key).matches();
    }

    private void noteStatus(String status, boolean ofTheDevice, boolean ofItsService) {
        boolean off = OFF.matcher(status).matches();
        boolean fault = isFault(status);
        outOfService |= off && ofItsService;
        faulty |= fault && ofTheDevice;
        old |= OLD.matcher(status).matches();
        doubtful |= off || fault || DOUBTFUL_STATUS.matcher(status).matches();
        noteText(status);
    }

    private static boolean isFault(String status) {
        return FAULT.matcher(status).matches() || FAULTY_STATUS.matcher(status).matches();
    }

    private void noteText(String text) {
        doubtful |= FAULT.matcher(text).matches()
                || DOUBTFUL_TEXT.matcher(text).matches()
                || NOT_WORKING.matcher(text).matches();
    }

    /** Whether it, or anything in it, says other than no, nothing or all right. */
    private static boolean affirms(JsonNode member) {
        if (member.isContainer()) {
            return member.valueStream().anyMatch(Health::affirms);
        }
        String text = textOf(member);
        return !member.isNull()
                && !NO.matcher(text).matches()
                && !FINE.matcher(text).matches();
    }

    private static String textOf(JsonNode value) {
        return value.isNumber() && value.numberValue().doubleValue() == 0
                ? "0"
                : withoutNegatedFaults(Remarks.words(value.asString()));
    }

    /** A key with an owner only raises doubt: a bay's {@code "sensor_active": false} may mean that it is free. */
    private static String withoutOwner(String key) {
        return OWNER.matcher(key).replaceFirst("");
    }

    private static String withoutNegatedFaults(String words) {
        return NO_FAULT.matcher(words).replaceAll("ok");
    }

    private static Pattern holding(String words) {
        return Pattern.compile("(.*_)?(" + words + ")(_.*)?");
    }
}
