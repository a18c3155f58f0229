package org.harbinger.runtime;

import io.netty.channel.Channel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * Has Linux drop some hosts' attempts to connect to one listener, with a classic BPF program, which needs no privilege. Their
 * other packets pass, which matters because an accepted socket inherits the program.
 */
final class SynFilter {
    private static final int PROGRAM_BYTES = 16;
    private static final int INSTRUCTION_BYTES = 8;
    private static final RawUnixChannelOption ATTACH =
            new RawUnixChannelOption("SO_ATTACH_FILTER", 1, 26, PROGRAM_BYTES);

    private static final int LOAD_WORD = 0x20;
    private static final int LOAD_BYTE = 0x30;
    private static final int JUMP_IF_EQUAL = 0x15;
    private static final int JUMP_IF_ANY_BIT = 0x45;
    private static final int RETURN = 0x06;

    // Offsets count from the TCP header, but for these two.
    private static final int PROTOCOL_AT = -0x1000;
    private static final int IP_HEADER_AT = -0x100000;
    private static final int FLAGS_AT = 13;
    private static final int SYN = 0x02;

    private static final Instruction PASS = new Instruction(RETURN, 0, 0, -1);
    private static final Instruction DROP = new Instruction(RETURN, 0, 0, 0);

    /** A jump skips so many instructions. */
    private record Instruction(int code, int ifTrue, int ifFalse, int operand) {}

    record Word(int at, int value) {}

    /** An IPv4 address or the /64 of an IPv6 one, since a host may have all of that. It is kept as the words that its packets show. */
    record Source(List<Word> words) {
        static Source of(InetAddress host) {
            ByteBuffer address = ByteBuffer.wrap(host.getAddress());
            return new Source(
                    address.capacity() == Integer.BYTES
                            ? List.of(new Word(PROTOCOL_AT, 0x0800), new Word(IP_HEADER_AT + 12, address.getInt()))
                            : List.of(
                                    new Word(PROTOCOL_AT, 0x86dd),
                                    new Word(IP_HEADER_AT + 8, address.getInt()),
                                    new Word(IP_HEADER_AT + 12, address.getInt())));
        }
    }

    private SynFilter() {}

    /** These take the place of the last call's. */
    static void drop(Channel listener, List<Source> sources) {
        List<Instruction> program = new ArrayList<>(
                List.of(new Instruction(LOAD_BYTE, 0, 0, FLAGS_AT), new Instruction(JUMP_IF_ANY_BIT, 1, 0, SYN), PASS));
        for (Source source : sources) {
            int wordsLeft = source.words.size();
            for (Word word : source.words) {
                program.add(new Instruction(LOAD_WORD, 0, 0, word.at));
                program.add(new Instruction(JUMP_IF_EQUAL, 0, 2 * --wordsLeft + 1, word.value));
            }
            program.add(DROP);
        }
        program.add(PASS);
        attach(listener, program);
    }

    private static void attach(Channel listener, List<Instruction> program) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment memory = arena.allocate((long) INSTRUCTION_BYTES * program.size(), INSTRUCTION_BYTES);
            ByteBuffer code = memory.asByteBuffer().order(ByteOrder.nativeOrder());
            for (Instruction one : program) {
                code.putShort((short) one.code)
                        .put((byte) one.ifTrue)
                        .put((byte) one.ifFalse)
                        .putInt(one.operand);
            }
            ByteBuffer lengthAndAddress = ByteBuffer.allocate(PROGRAM_BYTES)
                    .order(ByteOrder.nativeOrder())
                    .putShort(0, (short) program.size())
                    .putLong(Long.BYTES, memory.address());
            listener.config().setOption(ATTACH, lengthAndAddress);
        }
    }
}
