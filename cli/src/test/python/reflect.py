"""Prints all that SQLAlchemy's inspector and pandas learn of the database at the given URL, a fact a line."""
import sys

import pandas
import sqlalchemy

engine = sqlalchemy.create_engine(sys.argv[1])
inspector = sqlalchemy.inspect(engine)


def show(ask, *arguments, **options):
    answer = ask(*arguments, **options)
    print(ask.__name__, [each for each in arguments if isinstance(each, str)], options, repr(answer))


def unordered(names):
    def ask(schema):
        return sorted(names(schema))

    ask.__name__ = names.__name__
    return ask


def reflect(schema):
    metadata = sqlalchemy.MetaData()
    metadata.reflect(engine, schema=schema, views=True)
    return [str(sqlalchemy.schema.CreateTable(table).compile(engine)) for _, table in sorted(metadata.tables.items())]


def read_sql(sql, **options):
    frame = pandas.read_sql(sql, engine, **options)
    return frame.dtypes.to_dict(), sorted(map(str, frame.values.tolist()))


def read_sql_table(name, schema):
    return pandas.read_sql_table(name, engine, schema=schema).dtypes.to_dict()


def get_view_definition(name):
    """Its words are the author's, so the rows are compared."""
    return read_sql(inspector.get_view_definition(name))


show(get_view_definition, "totals")
show(inspector.get_enums)
show(inspector.get_domains)
show(inspector.get_temp_table_names)
show(inspector.has_table, "missing")
for schema in [None, "marts"]:
    show(inspector.has_schema, schema or "public")
    for names in [inspector.get_table_names, inspector.get_view_names, inspector.get_materialized_view_names, inspector.get_sequence_names]:
        show(unordered(names), schema)
    for name in sorted(inspector.get_table_names(schema) + inspector.get_materialized_view_names(schema)):
        for ask in [inspector.has_table, inspector.get_columns, inspector.get_pk_constraint, inspector.get_foreign_keys, inspector.get_indexes,
                    inspector.get_unique_constraints, inspector.get_check_constraints, inspector.get_table_comment,
                    read_sql_table]:
            show(ask, name, schema=schema)
    show(reflect, schema)
show(read_sql, "sales")
show(read_sql, "totals")
show(read_sql, "SELECT shop, amount FROM totals WHERE amount > %(least)s", params={"least": 1})
