package dev.shunt.audit.history;

import dev.shunt.audit.history.Event.Point;
import dev.shunt.audit.model.Answer;
import dev.shunt.audit.model.Probe;
import java.util.Map;

/** Answers that claim to be those of one point and one edition. */
public interface Claim {
    Call call();

    Point point();

    Map<Probe, Answer> answers();
}
