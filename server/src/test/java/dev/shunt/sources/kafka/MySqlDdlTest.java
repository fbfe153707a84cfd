package dev.shunt.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MySqlDdlTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /* app */ alter table d.`t` add index (a, b), algorithm=inplace      | []
            ALTER TABLE t ADD c DECIMAL(9, 2) COMMENT 'no default, drop a'       | []
            ALTER TABLE t ADD COLUMN c INT DEFAULT NULL, ALTER a SET DEFAULT 1   | []
            ALTER TABLE t RENAME COLUMN a TO c                                   | []
            CREATE TABLE IF NOT EXISTS t (a INT)                                 | []
            ALTER TABLE t ADD c INT NOT NULL, ADD `d e` INT DEFAULT 1            | [c, d e]
            ALTER TABLE t DROP `index`, MODIFY COLUMN B DECIMAL(9, 1)            | [b, index]
            ALTER TABLE t CHANGE a b INT                                         | [a, b]
            ALTER TABLE t RENAME COLUMN a TO c, ADD a INT                        | [a]
            ALTER TABLE t RENAME COLUMN a TO b, RENAME COLUMN b TO a             | [a, b]
            ALTER TABLE t ADD a INT, RENAME COLUMN a TO c                        | [a, c]
            ALTER TABLE t ADD (c INT DEFAULT 1)                                  | [c]
            ALTER TABLE t ADD COLUMN (c DECIMAL(9, 2), d INT NOT NULL, e INT)    | [d]
            ALTER TABLE t ADD (c INT, PRIMARY KEY (c))                           | rows
            ALTER TABLE t ADD `primary` BOOLEAN, ADD INDEX (`primary`)           | []
            ALTER TABLE t ADD `is primary (y)` INT AFTER `old key`               | []
            ALTER TABLE t DROP `primary`                                         | [primary]
            ALTER TABLE IF EXISTS t WAIT 5 ADD INDEX (n)                         | []
            ALTER TABLE t NOWAIT DROP a                                          | [a]
            ALTER TABLE t DROP INDEX `PRIMARY`                                   | rows
            DROP INDEX IF EXISTS `PRIMARY` ON t                                  | rows
            ALTER TABLE t ADD CONSTRAINT k PRIMARY KEY (a)                       | rows
            ALTER TABLE t DROP PARTITION p                                       | rows
            ALTER TABLE t /*!50100 TRUNCATE PARTITION p */                       | rows
            ALTER TABLE t DROP PRIMARY KEY                                       | rows
            ALTER IGNORE TABLE t ADD UNIQUE (a)                                  | rows
            ALTER TABLE t ENGINE = BLACKHOLE                                     | rows
            ALTER TABLE t CONVERT TO CHARACTER SET ascii                         | rows
            ALTER TABLE t IMPORT TABLESPACE                                      | rows
            DROP TABLE `d`.`t`                                                   | rows
            """)
    void aStatementAltersSomeColumnsOrMayChangeAnyRow(String statement, String expected) {
        var altered = new TreeSet<String>();
        boolean keepsRows = new MySqlDdl(statement).keepsRows(altered, new TreeSet<>());
        assertThat(keepsRows ? altered.toString() : "rows").isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE t RENAME old                          | d | true
            RENAME TABLE `T` TO e.t                           | e | true
            ALTER TABLE u EXCHANGE PARTITION p WITH TABLE d.t | e | true
            ALTER TABLE u EXCHANGE PARTITION p WITH TABLE t   | e | false
            DROP TABLE `e`.`t`                                | e | false
            ALTER TABLE t RENAME INDEX i TO j                 | d | false
            CREATE TABLE u LIKE t                             | d | false
            """)
    void oneForAnotherTableCanMoveIt(String statement, String affected, boolean moves) {
        assertThat(new MySqlDdl(statement).moves("d", "t", affected)).isEqualTo(moves);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /* app */ insert into other values (1)                       | true
            SELECT `d`.`f`()                                             | true
            CREATE TABLE u AS SELECT f()                                 | true
            SET STATEMENT max_statement_time = 5 FOR DELETE FROM u       | true
            CREATE TRIGGER g AFTER INSERT ON u FOR EACH ROW DELETE FROM t | false
            CREATE VIEW v AS SELECT 1                                    | false
            INSERT INTO mysql.rds_heartbeat2(id, value) values (1, 2)    | false
            SAVEPOINT `s`                                                | false
            COMMIT                                                       | false
            """)
    void anyStatementMayWriteThatIsNotKnownToDoOtherwise(String statement, boolean mayWrite) {
        assertThat(new MySqlDdl(statement).mayWrite()).isEqualTo(mayWrite);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            REFERENCES p (id) on update  set null | true
            REFERENCES p (id) ON DELETE CASCADE   | true
            REFERENCES p (id) ON DELETE RESTRICT  | false
            COMMENT 'ON DELETE CASCADE'           | false
            """)
    void someForeignKeysWriteToTheirTable(String clause, boolean cascades) {
        assertThat(new MySqlDdl("CREATE TABLE t (a INT " + clause + ")").cascades())
                .isEqualTo(cascades);
    }
}
