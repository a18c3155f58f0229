package org.harbinger.peers;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.ReaderManager;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOFunction;
import org.harbinger.api.Area;
import org.harbinger.api.Range;

/**
 * A Lucene index of one segment, in spatial order: a BKD tree finds the sensors, and doc values hold their rows.
 * Readings change through doc-value updates, so there are never deletions or further segments to search. A box query
 * with an exact test afterwards saves the distance query's set-up.
 */
final class LuceneStore implements Store {
    private static final String ID = "id";
    private static final String POINT = "point";
    private static final String SITE = "site";
    private static final String READING = "reading";

    private final IndexWriter writer;
    private final ReaderManager readers;

    LuceneStore(Path folder) throws IOException {
        IndexWriterConfig config = new IndexWriterConfig()
                .setOpenMode(IndexWriterConfig.OpenMode.CREATE)
                .setRAMBufferSizeMB(256)
                .setUseCompoundFile(false)
                .setMergePolicy(new LogDocMergePolicy()); // Keeps the documents in order.
        writer = new IndexWriter(new MMapDirectory(folder), config);
        readers = new ReaderManager(writer);
    }

    @Override
    public void load(List<Entry> entries) throws IOException {
        for (Entry entry : entries) {
            writer.addDocument(List.of(
                    new StringField(ID, entry.id(), Field.Store.NO),
                    new LatLonPoint(POINT, entry.lat(), entry.lon()),
                    new BinaryDocValuesField(SITE, new BytesRef(entry.site())),
                    new BinaryDocValuesField(READING, new BytesRef(entry.reading()))));
        }
        writer.forceMerge(1);
        refresh();
    }

    @Override
    public void update(List<Entry> entries) throws IOException {
        for (Entry entry : entries) {
            writer.updateBinaryDocValue(new Term(ID, entry.id()), READING, new BytesRef(entry.reading()));
        }
    }

    @Override
    public void refresh() throws IOException {
        readers.maybeRefreshBlocking();
    }

    @Override
    public void near(Area.Circle circle, Hits hits) throws IOException {
        Area.Box box = Store.boxAround(circle);
        read(segment -> {
            IndexSearcher searcher = new IndexSearcher(segment);
            searcher.setQueryCache(null); // No two queries have the same box.
            Scorer scorer = LatLonPoint.newBoxQuery(POINT, box.south(), box.north(), box.west(), box.east())
                    .createWeight(searcher, ScoreMode.COMPLETE_NO_SCORES, 1)
                    .scorer(segment.getContext());
            return collect(segment, scorer == null ? DocIdSetIterator.empty() : scorer.iterator(), hits);
        });
    }

    @Override
    public void slice(int from, int to, Hits hits) throws IOException {
        read(segment -> collect(segment, DocIdSetIterator.range(from, to), hits));
    }

    @Override
    public int count(Range range) throws IOException {
        return read(segment -> {
            BinaryDocValues readings = segment.getBinaryDocValues(READING);
            int matches = 0;
            while (readings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                BytesRef reading = readings.binaryValue();
                matches += range.contains(Hits.valueAt(reading.bytes, reading.offset)) ? 1 : 0;
            }
            return matches;
        });
    }

    private static Hits collect(LeafReader segment, DocIdSetIterator docs, Hits hits) throws IOException {
        BinaryDocValues sites = segment.getBinaryDocValues(SITE);
        BinaryDocValues readings = segment.getBinaryDocValues(READING);
        Range wanted = hits.wanted();
        for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
            readings.advanceExact(doc);
            BytesRef reading = readings.binaryValue();
            if (wanted.contains(Hits.valueAt(reading.bytes, reading.offset))) {
                sites.advanceExact(doc);
                BytesRef site = sites.binaryValue();
                hits.add(site.bytes, site.offset, reading.bytes, reading.offset);
            }
        }
        return hits;
    }

    private <T> T read(IOFunction<LeafReader, T> action) throws IOException {
        DirectoryReader reader = readers.acquire();
        try {
            return action.apply(reader.leaves().getFirst().reader());
        } finally {
            readers.release(reader);
        }
    }
}
