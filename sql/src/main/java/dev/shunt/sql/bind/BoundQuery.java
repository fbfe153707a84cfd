package dev.shunt.sql.bind;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A relation with names for its columns. Until it is settled, a column that is a bare literal may be UNKNOWN. */
public record BoundQuery(int offset, Relation relation, List<String> names, Optional<OrderedRows> ordered) {
    public BoundQuery(int offset, Relation relation, List<String> names) {
        this(offset, relation, names, Optional.empty());
    }

    public interface Conversion {
        Expression apply(int position, Expression column);
    }

    public List<Field> fields() {
        List<Type> types = relation.types();
        return IntStream.range(0, names.size())
                .mapToObj(index -> new Field(names.get(index), types.get(index)))
                .toList();
    }

    /** Converts inside the topmost projection, where a literal can still be read as the type that is wanted. */
    public BoundQuery converted(Conversion conversion) {
        return new BoundQuery(offset, converted(relation, conversion), names);
    }

    private static Relation converted(Relation relation, Conversion conversion) {
        Relation.Project top = relation instanceof Relation.Project project
                ? project
                : new Relation.Project(relation, Relations.columns(relation));
        List<Expression> columns = IntStream.range(0, top.columns().size())
                .mapToObj(index -> conversion.apply(index, top.columns().get(index)))
                .toList();
        return columns.equals(top.columns()) ? relation : new Relation.Project(top.input(), columns);
    }

    BoundQuery settled(Binding binding) {
        Conversion settle = (_, column) -> binding.settled(offset, column);
        BoundQuery result = converted(settle);
        return new BoundQuery(
                offset,
                result.relation,
                names,
                ordered.map(own -> new OrderedRows(converted(own.rows(), settle), own.keys())));
    }

    /** Renames the first columns. */
    public BoundQuery renamed(List<Name> aliases) {
        if (aliases.size() > names.size()) {
            throw new SourceError(
                    aliases.get(names.size()).offset(),
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "%d column names are given for %d columns".formatted(aliases.size(), names.size()));
        }
        var renamed = new ArrayList<>(names);
        for (int index = 0; index < aliases.size(); index++) {
            renamed.set(index, aliases.get(index).text());
        }
        return new BoundQuery(offset, relation, List.copyOf(renamed), ordered);
    }
}
