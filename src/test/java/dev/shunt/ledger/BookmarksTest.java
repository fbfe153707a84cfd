package dev.shunt.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.Bookmark;
import dev.shunt.database.CommitPoint;
import java.util.List;
import org.junit.jupiter.api.Test;

class BookmarksTest {
    private static final Bookmark FIRST = new Bookmark("feed", 1, "a");
    private static final Bookmark SECOND = new Bookmark("feed", 2, "b");
    private static final Bookmark THIRD = new Bookmark("feed", 3, "c");

    @Test
    void aPointHasTheBookmarkThatWasInForceThereAlsoAfterACheckpointAndARestart() {
        var bookmarks = new Bookmarks(List.of());
        bookmarks.move(new CommitPoint(2), FIRST);
        bookmarks.move(new CommitPoint(5), SECOND);
        bookmarks.move(new CommitPoint(9), THIRD);
        assertThat(bookmarks.at(new CommitPoint(1))).isEmpty();
        assertThat(bookmarks.at(new CommitPoint(4))).containsExactly(FIRST);

        bookmarks.forgetBefore(new CommitPoint(7));
        var restarted = new Bookmarks(bookmarks.save());
        assertThat(restarted.save()).hasSize(2);
        assertThat(restarted.at(new CommitPoint(8))).containsExactly(SECOND);
        assertThat(restarted.at(new CommitPoint(9))).containsExactly(THIRD);
        assertThat(restarted.isNext(THIRD)).isFalse();
    }
}
