package org.harbinger.lab.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.harbinger.field.gateway.SensorField;
import org.harbinger.field.gateway.Transmission;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;

/** One of the field's gateways on a machine of its own. */
final class SimGateway implements Station {
    private final Simulation simulation;
    private final Machine machine;
    private final SensorField field;
    private final int number;
    private final Consumer<Transmission> log;

    /** Transmissions that have passed the deadline check, and leave when the pause ends. */
    private final List<Transmission> held = new ArrayList<>();

    private boolean pauseAtNextTransmission;

    SimGateway(Simulation simulation, Machine machine, SensorField field, int number, Consumer<Transmission> log) {
        this.simulation = simulation;
        this.machine = machine;
        this.field = field;
        this.number = number;
        this.log = log;
    }

    String address() {
        return machine.name() + ":7500";
    }

    @Override
    public Machine machine() {
        return machine;
    }

    @Override
    public void start() {
        if (!machine.isUp()) {
            field.open(number, machine.boot(), address());
        }
    }

    @Override
    public void crash() {
        machine.crash();
        pauseAtNextTransmission = false;
        held.clear();
    }

    /** The send that matters here is the radio's. */
    @Override
    public void pauseAtNextSend() {
        pauseAtNextTransmission = true;
    }

    @Override
    public void resume() {
        pauseAtNextTransmission = false;
        for (Transmission late : held) {
            log.accept(new Transmission(
                    simulation.nowMillis(), number, late.sensor(), late.outcome(), late.seq(), late.value()));
        }
        held.clear();
        machine.resume();
    }

    void transmit(Transmission transmission) {
        if (pauseAtNextTransmission) {
            machine.pause();
            held.add(transmission);
        } else {
            log.accept(transmission);
        }
    }
}
