package org.harbinger.wire;

/** What a write did: {@code change} is {@code created}, {@code updated} or {@code unchanged}. */
public record Written(String id, String change, long version) {}
