package dev.shunt.simulation.network;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Weather;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** Carries messages in no particular order. Those that meet a cut wait for it to heal, as TCP would have them. */
public final class Network {
    private static final Duration USUAL_DELAY = ofMillis(3);
    private static final Duration LONG_DELAY = ofSeconds(2);

    private record Route(NodeId from, NodeId to) {}

    private final World world;

    private final Supplier<Weather> weather;
    private final SortedMap<NodeId, SimulatedTransport> transports = new TreeMap<>();
    private final Set<Route> cuts = new HashSet<>();
    private final Set<NodeId> closedPorts = new HashSet<>();
    private final Map<NodeId, Duration> delays = new HashMap<>();
    private final Map<NodeId, Pipe> outbound = new HashMap<>();
    private final Map<NodeId, Pipe> inbound = new HashMap<>();
    private final Map<Route, Long> carried = new HashMap<>();
    private final List<Runnable> heldUp = new ArrayList<>();
    private final Map<String, Duration> stalledUntil = new HashMap<>();
    private Function<Object, Duration> cost = _ -> Duration.ZERO;
    private BiFunction<NodeId, ToWorker.RunEpoch, SimulatedWork.Charge> work = (_, _) -> SimulatedWork.Charge.NONE;

    public Network(World world, Supplier<Weather> weather) {
        this.world = world;

        this.weather = weather;
    }

    /** With {@code encoding}, what the process sends goes through the real codec, which is slow. */
    public SimulatedTransport join(NodeProcess process, boolean encoding) {
        var transport = new SimulatedTransport(world, this, process, encoding);
        if (transports.put(process.node(), transport) != null) {
            resetConnectionsTo(process.node());
        }
        transports.values().forEach(each -> each.meet(transports.keySet()));
        return transport;
    }

    public void resetConnectionsTo(NodeId node) {
        transports.forEach((other, transport) -> {
            if (!other.equals(node)) {
                transport.linkTo(node).reset();
            }
        });
    }

    public void resetLink(NodeId one, NodeId other) {
        transports.get(one).linkTo(other).reset();
        transports.get(other).linkTo(one).reset();
    }

    /** Stops what goes one way. */
    public void cut(NodeId from, NodeId to) {
        if (!from.equals(to)) {
            cuts.add(new Route(from, to));
            notice();
        }
    }

    /** No other node's call reaches it any more, while its own are answered. */
    public void closePort(NodeId node) {
        closedPorts.add(node);
        notice();
    }

    boolean dropsCalls(NodeId from, NodeId to) {
        return !from.equals(to) && closedPorts.contains(to);
    }

    boolean mayCall(NodeId from, NodeId to) {
        return connects(from, to) && !dropsCalls(from, to);
    }

    /** From now on each message to or from the node takes this much longer. */
    public void delay(NodeId node, Duration delay) {
        delays.put(node, delay);
    }

    /** From now on the node's link carries this much each way. Only messages that are plain bytes have a size. */
    public void cap(NodeId node, long bytesPerSecond) {
        outbound.computeIfAbsent(node, _ -> new Pipe(world)).setRate(bytesPerSecond);
        inbound.computeIfAbsent(node, _ -> new Pipe(world)).setRate(bytesPerSecond);
    }

    /** From now on each request takes this much longer to answer, which no node counts as work. It replaces all earlier charges. */
    public void chargeFor(Function<Object, Duration> wait) {
        cost = wait;
        work = (_, _) -> SimulatedWork.Charge.NONE;
    }

    /** From now on each node also computes for so long in each epoch, and measures that. */
    public void chargeWork(Function<ToWorker.RunEpoch, Duration> time) {
        chargeEachNodeWork((_, epoch) -> new SimulatedWork.Charge(time.apply(epoch), 1));
    }

    public void chargeEachNodeWork(BiFunction<NodeId, ToWorker.RunEpoch, SimulatedWork.Charge> charge) {
        work = charge;
    }

    /** Its requests are not handled before that much time has passed. */
    public void stall(Endpoint<?, ?> endpoint, Duration time) {
        stalledUntil.put(endpoint.name(), world.now().plus(time));
    }

    Duration delayOf(Endpoint<?, ?> endpoint) {
        Duration left =
                stalledUntil.getOrDefault(endpoint.name(), Duration.ZERO).minus(world.now());
        return left.isNegative() ? Duration.ZERO : left;
    }

    Duration costOf(Object request) {
        return cost.apply(request);
    }

    SimulatedWork.Charge workOf(NodeId node, ToWorker.RunEpoch epoch) {
        return work.apply(node, epoch);
    }

    public void heal() {
        cuts.clear();
        heldUp.forEach(message -> world.after(world.upTo(ofMillis(300)), message));
        heldUp.clear();
        notice();
    }

    /** Call it when a process has started, stopped, paused or resumed. */
    public void notice() {
        transports.values().forEach(SimulatedTransport::noticePeers);
    }

    /** Whether both are running and can hear each other. */
    public boolean connects(NodeId one, NodeId other) {
        return isRunning(one)
                && isRunning(other)
                && (cuts.isEmpty() || !(cuts.contains(new Route(one, other)) || cuts.contains(new Route(other, one))));
    }

    public SimulatedTransport at(NodeId node) {
        return transports.get(node);
    }

    Weather weather() {
        return weather.get();
    }

    Traffic traffic(NodeId of, NodeId with) {
        return new Traffic(
                carried.getOrDefault(new Route(of, with), 0L), carried.getOrDefault(new Route(with, of), 0L));
    }

    void carry(NodeId from, NodeId to, Object message, Runnable arrive) {
        if (from.equals(to)) {
            travel(from, to, arrive);
            return;
        }
        int bytes = message instanceof byte[] body ? body.length : 0;
        Runnable counted = () -> {
            carried.merge(new Route(from, to), (long) bytes, Long::sum);
            arrive.run();
        };
        through(outbound.get(from), bytes, () -> travel(from, to, () -> through(inbound.get(to), bytes, counted)));
    }

    private static void through(Pipe ifCapped, int bytes, Runnable passed) {
        if (ifCapped == null) {
            passed.run();
        } else {
            ifCapped.pass(bytes, passed);
        }
    }

    private void travel(NodeId from, NodeId to, Runnable arrive) {
        boolean late = !from.equals(to) && world.chance(weather().lateness());
        Duration more = from.equals(to)
                ? Duration.ZERO
                : delays.getOrDefault(from, Duration.ZERO).plus(delays.getOrDefault(to, Duration.ZERO));
        world.after(world.upTo(late ? LONG_DELAY : USUAL_DELAY).plus(more), () -> pass(new Route(from, to), arrive));
    }

    private void pass(Route route, Runnable arrive) {
        if (cuts.contains(route)) {
            heldUp.add(() -> pass(route, arrive));
        } else {
            arrive.run();
        }
    }

    private boolean isRunning(NodeId node) {
        return transports.containsKey(node) && at(node).process().isRunning();
    }
}
