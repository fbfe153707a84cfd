package dev.shunt.system.dialect;

import dev.shunt.sql.scan.TokenKind;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the parameters that went with a part of a query that was replaced. Its client still sends their values. */
final class DroppedParameters {
    private static final int MOST_PARAMETERS = 65_535;
    private static final Set<String> QUANTIFIERS = Set.of("any", "some", "all");

    private DroppedParameters() {}

    /** By their index. The columns that they were compared with have no types here, so each is text or an array of it. */
    static Map<Integer, Type> of(List<Piece> original, List<Piece> rewritten) {
        Map<Integer, Type> dropped = parametersIn(original);
        dropped.keySet().removeAll(parametersIn(rewritten).keySet());
        return dropped;
    }

    private static Map<Integer, Type> parametersIn(List<Piece> pieces) {
        var types = new HashMap<Integer, Type>();
        collect(pieces, Type.TEXT, types);
        return types;
    }

    private static void collect(List<Piece> pieces, Type type, Map<Integer, Type> types) {
        for (int at = 0; at < pieces.size(); at++) {
            if (pieces.get(at) instanceof Piece.Group group) {
                boolean isList = at > 0 && pieces.get(at - 1).isAny(QUANTIFIERS) && !group.isQuery();
                collect(group.pieces(), isList && isParameter(group) ? Type.TEXT.array() : Type.TEXT, types);
            } else if (pieces.get(at) instanceof Piece.Token token && token.kind() == TokenKind.PLACEHOLDER) {
                types.putIfAbsent(numberOf(token) - 1, type);
            }
        }
    }

    private static boolean isParameter(Piece.Group group) {
        return !group.pieces().isEmpty()
                && group.pieces().getFirst() instanceof Piece.Token token
                && token.kind() == TokenKind.PLACEHOLDER;
    }

    private static int numberOf(Piece.Token parameter) {
        double number = Double.parseDouble(parameter.sql().substring(1));
        if (number < 1 || number > MOST_PARAMETERS) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "there is no parameter " + parameter.sql());
        }
        return (int) number;
    }
}
