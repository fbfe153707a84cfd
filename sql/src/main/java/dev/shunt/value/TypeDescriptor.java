package dev.shunt.value;

import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/** All that is known of one {@link Type.Kind}: its names, how clients know it, its modifiers and how its text is read. */
public final class TypeDescriptor {
    /** Types of one category can stand in one CASE, UNION or list. A type that is ALONE matches only itself. */
    public enum Category {
        NUMBER,
        STRING,
        MOMENT,
        ARRAY,
        ALONE
    }

    /** What the numbers in parentheses after the type's name mean. */
    public enum Modifier {
        NONE,
        DIGITS,
        LENGTH,
        DECIMALS
    }

    interface Reader {
        Object read(String text, Type type, Zone zone);
    }

    private final String sqlName;
    private final String catalogName;
    private final int oid;
    private List<String> names;
    private int bytes = -1;
    private Category category = Category.ALONE;
    private Modifier modifier = Modifier.NONE;
    private Optional<Type.Kind> element = Optional.empty();
    private boolean inexactEquality;
    private String zero = "0";
    private Reader reader;

    private TypeDescriptor(String sqlName, String catalogName, int oid) {
        this.sqlName = sqlName;
        this.catalogName = catalogName;
        this.oid = oid;
        this.names = List.of(sqlName, catalogName);
    }

    static TypeDescriptor type(String sqlName, String catalogName, int oid) {
        return new TypeDescriptor(sqlName, catalogName, oid);
    }

    static TypeDescriptor arrayOf(Type.Kind element, int oid) {
        TypeDescriptor scalar = element.descriptor();
        TypeDescriptor array = type(scalar.sqlName + "[]", "_" + scalar.catalogName, oid)
                .category(Category.ARRAY)
                .modifier(scalar.modifier)
                .zero("{}")
                .readInZoneBy((text, type, zone) -> ArrayText.parse(text, type.element(), zone));
        array.names = scalar.names.stream().map(name -> name + "[]").toList();
        array.element = Optional.of(element);
        array.inexactEquality = scalar.inexactEquality;
        return array;
    }

    TypeDescriptor alias(String... others) {
        names = Lists.concatenate(names, List.of(others));
        return this;
    }

    TypeDescriptor hidden() {
        names = List.of();
        return this;
    }

    TypeDescriptor number() {
        return category(Category.NUMBER);
    }

    TypeDescriptor moment() {
        return category(Category.MOMENT).zero("epoch");
    }

    TypeDescriptor inexactEquality() {
        inexactEquality = true;
        return this;
    }

    TypeDescriptor readBy(Function<String, Object> read) {
        return readInZoneBy((text, _, _) -> read.apply(text));
    }

    TypeDescriptor readBy(BiFunction<String, Type, Object> read) {
        return readInZoneBy((text, type, _) -> read.apply(text, type));
    }

    TypeDescriptor readInZoneBy(Reader read) {
        reader = read;
        return this;
    }

    TypeDescriptor bytes(int count) {
        bytes = count;
        return this;
    }

    /** The size of a value in the wire protocol's binary form, or -1 if it varies. */
    public int bytes() {
        return bytes;
    }

    TypeDescriptor category(Category given) {
        category = given;
        return this;
    }

    public Category category() {
        return category;
    }

    TypeDescriptor modifier(Modifier given) {
        modifier = given;
        return this;
    }

    public Modifier modifier() {
        return modifier;
    }

    TypeDescriptor zero(String text) {
        zero = text;
        return this;
    }

    /** The text of some value of the type, which for a number is zero. */
    public String zero() {
        return zero;
    }

    /** Its name in PostgreSQL's catalog, such as int4. */
    public String catalogName() {
        return catalogName;
    }

    /** Its number in PostgreSQL's catalog, by which clients know it. */
    public int oid() {
        return oid;
    }

    String sqlName() {
        return sqlName;
    }

    boolean isNamed(String name) {
        return names.contains(name);
    }

    Optional<Type.Kind> element() {
        return element;
    }

    boolean hasInexactEquality() {
        return inexactEquality;
    }

    Object read(String text, Type type, Zone zone) {
        return reader.read(text, type, zone);
    }
}
