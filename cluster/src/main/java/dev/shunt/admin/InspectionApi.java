package dev.shunt.admin;

import dev.shunt.inspect.Inspection;
import dev.shunt.security.Role;
import java.util.Set;

/** Compares rows. The node that is asked does the reading, and nothing is changed. */
public interface InspectionApi {
    Procedure<Procedure.Empty, Inspection.Subjects> SUBJECTS =
            new Procedure<>("subjects", Role.READ, Procedure.Empty.class, Inspection.Subjects.class);

    /** A view's rows against those that its inputs give. */
    Procedure<Inspection.Request, Inspection.Finding> VERIFY =
            new Procedure<>("verify", Role.READ, Inspection.Request.class, Inspection.Finding.class);

    /** The held version's rows against the live one's. */
    Procedure<Inspection.Request, Inspection.Finding> DIFF =
            new Procedure<>("diff", Role.READ, Inspection.Request.class, Inspection.Finding.class);

    Set<String> NAMES = Set.of(SUBJECTS.name(), VERIFY.name(), DIFF.name());
}
