package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.harbinger.api.Sensor;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that may be part of a listing loads only on request. In the tables, ~ ends a line and ' is ". */
@Tag("fast")
class PagedFilesTest {
    private static final String ROW = "{'id':'a','lat':1,'lon':2}";

    private final Desk desk;

    PagedFilesTest(@TempDir Path folder) {
        desk = new Desk(folder);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'properties':{'exceededTransferLimit':true},'features':[%s]}",
                "{'features':[%s],'exceededTransferLimit':true}",
                "{'features':[%s],'numberMatched':70}",
                "{'features':[%s],'links':[{'rel':'next','href':'?page=2'}]}",
                "{'count':1,'next':'?page=2','data':[%s]}",
                "{'meta':{'pagination':{'total':70}},'data':[%s]}",
                "{'page':1,'total_pages':3,'data':[%s]}",
                "{'meta':{'found':'>1000'},'data':[%s]}",
                "{'metadata':{'resultset':{'count':9}},'data':[%s]}",
                "{'previous':'?page=2','next':null,'data':[%s]}",
                "{'offset':100,'limit':100,'data':[%s]}",
                "{'total':1,'has_more':true,'data':[%s]}",
                "{'total':{'value':9},'data':[%s]}",
                "{'last':false,'data':[%s]}",
                "{'total':9,'count':1,'data':[%s]}",
                "{'meta':{'count':1,'total':9},'data':[%s]}",
                "{'meta':{'pagination':{'total':9,'count':1,'per_page':1}},'data':[%s]}",
                "{'numberMatched':9,'totalFeatures':'unknown','data':[%s]}",
                "{'has_more':true,'truncated':false,'data':[%s]}",
                "{'next':'x','next_offset':0,'data':[%s]}",
                "{'totalNumberOfRecords':9,'data':[%s]}",
                "{'previous_page_url':'x','data':[%s]}",
                "{'pageNo':2,'data':[%s]}",
                "{'_links':{'next':{'href':'x'}},'data':[%s]}"
            })
    void onePageOfManyLoadsOnlyOnRequest(String file) throws IOException {
        assertThatThrownBy(() -> load(file.formatted(ROW))).hasMessageContaining("--allow-partial");
        assertThat(desk.registry.sensors).isEmpty();
        desk.allowPartial = true;
        assertThat(load(file.formatted(ROW)).accepted()).isOne();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'properties':{'exceededTransferLimit':false},'next':null,'features':[%s]}",
                "{'_links':{'next':{'href':null}},'nextPage':-1,'has_more':'False','offset':250,'data':[%s]}",
                "{'page':1,'pages':2,'data':[%s]}~{'page':2,'pages':2,'data':[{'id':'b','lat':1,'lon':2}]}",
                "{'features':[%s],'numberMatched':1,'links':[{'rel':'next'}]}",
                "{'total':2,'next':'?page=2','data':[%s]}~{'total':2,'data':[{'id':'b','lat':1,'lon':2}]}"
            })
    void allOfThePagesLoad(String file) throws IOException {
        assertThat(load(file.formatted(ROW)).refused()).isZero();
        assertThat(desk.registry.sensors).containsKey("a");
    }

    @Test
    void pagesThatOverlapDoNotAddUpToTheirTotal() {
        String b = "{'id':'b','lat':1,'lon':3}";
        assertThatThrownBy(() -> load("{'total':3,'data':[" + ROW + "," + b + "]}~{'total':3,'data':[" + b + "]}"))
                .hasMessageContaining("--allow-partial");
    }

    /** A capital stands for a record, and X for that of A as it was a moment later. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        {'total':4,'data':[A,B]}~{'total':4,'data':[B,A]}
        {'total':4,'data':[A,B]}~{'total':4,'data':[C,X]}
        {'data':[A,B],'count':4}~{'data':[B,C],'count':4}
        {'total':3,'data':[A,B]}~{'error':'too many requests'}
        {'total':3,'data':[A,B,C]}~{'total':2,'data':[{'id':'d'}]}
        {'pages':2,'data':[A,B]}~{'pages':2,'data':[B,X]}
        {'page':1,'pages':2,'data':[A]}~{'page':1,'pages':2,'data':[B]}
        {'totalSize':4096,'done':true,'data':[A]}
        {'total_size':4096,'next_page_token':null,'data':[A]}
        {'totalSize':5000,'offset':0,'data':[A]}
        {'total':3,'next':'a2','data':[A,B]}~{'total':2,'next':'b2','data':[C]}
        {'total':3,'next':'a2','data':[A,B]}~{'total':3,'next':'b2','data':[C,{'id':'d'}]}
        {'total':3,'data':[A,B]}~{'total':2,'data':[C]}~{'total':2,'data':[{'id':'d'}]}
        {'page':1,'pages':3,'data':[A]}~{'page':3,'pages':3,'data':[B]}~{'page':4,'pages':3,'data':[]}
        {'pages':2,'data':[A]}~{'pages':2,'data':[]}
        {'page':1,'has_more':true,'data':[A]}~{'page':3,'has_more':false,'data':[B]}
        {'page':1,'has_more':true,'data':[A]}~{'page':1,'has_more':false,'data':[B]}
        {'page':1,'pages':2,'data':[A]}~{'page':1,'pages':2,'data':[B]}~{'page':2,'pages':2,'data':[C]}
        {'offset':0,'limit':1,'data':[A]}~{'offset':2,'limit':1,'data':[B]}
        {'count':3,'data':[A,B]}~{'count':2,'data':[C]}~{'count':2,'data':[{'id':'d'}]}
        {'next':'?page=2','data':[A]}~{'next':null,'previous':'?page=2','data':[B]}
        {'page':0,'pages':2,'data':[A]}~{'page':2,'pages':2,'data':[]}
        {'page':1,'data':[A]}~{'page':2,'data':[B]}~{'page':2,'data':[C]}
        {'total':2,'page':1,'pages':2,'data':[A]}~{'total':2,'page':1,'pages':2,'data':[B]}
        {'total':2,'offset':0,'limit':1,'data':[A]}~{'total':2,'offset':0,'limit':1,'data':[B]}
        {'total':2,'next':'a?page=2','data':[A]}~{'total':2,'next':'b?page=2','data':[B]}
        {'has_more':true,'next':'a2','data':[A]}~{'truncated':false,'next':'a3','data':[B]}
        {'total':3,'data':[A,B]}~{'total':3,'data':[C,{'id':'d'}]}~{'total':3,'data':[{'id':'e'},{'id':'f'}]}
        {'total':3,'data':[A,B]}~{'total':3,'data':[C,{'id':'d'}]}~{'data':[{'id':'e'}]}
        {'has_more':null,'next':'a2','data':[A]}
        {'total_size':9,'data':[A]}
        {'page':1,'last_page':1,'next_page':2,'data':[A]}
        Rows 1-2 of 3~id,lat,lon~a,1,2~b,1,3~# Rows 3-3 of 3~id,lat,lon~b,1,3~
        id,lat,lon~a,1,2~b,1,3~Showing 1 - 2 of 3~
        """)
    void onlyDifferentRecordsMakeUpAListing(String file) {
        assertThatThrownBy(() -> load(withRecords(file))).hasMessageContainingAll("--expect-rows", "--allow-partial");
        assertThat(desk.registry.sensors).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'total':3,'data':[A,B]}~{'total':3,'data':[B,C]}",
                "{'total':3,'data':[A]}~{'total':3,'data':[A,B,C]}",
                "{'total':2,'data':[A,B]}~{'total':3,'data':[A,B,C]}",
                "{'total':4,'data':[A,B,C,A]}",
                "{'page':1,'next':'a2','data':[A]}~{'page':2,'next':'a3','data':[B,C]}~{'data':[]}",
                "{'page':1,'pages':2,'data':[A,B]}~{'page':2,'pages':2,'data':[C]}~{'page':3,'pages':2,'data':[]}",
                "{'page':0,'pages':2,'data':[A,B]}~{'page':1,'pages':2,'data':[C]}~{'page':2,'pages':2,'data':[]}",
                "{'page':1,'pages':3,'data':[A]}~{'page':3,'pages':3,'data':[C]}~{'page':2,'pages':3,'data':[B]}",
                "{'total_size':4096,'data':[A,B,C]}",
                "{'metadata':{'total':120},'data':{'stations':[A,B,C]}}",
                "Page 1 of 1~id,lat,lon~a,1,2~b,1,3~c,1,4~# Showing 1-3 of 3~",
                "{'next_cursor':'a2','has_more':false,'data':[A,B,C]}",
                "{'is_last':true,'next_offset':3,'data':[A,B,C]}",
                "{'has_next':true,'page':1,'next_page':2,'data':[A]}~{'has_next':false,'page':2,'next_page':3,'data':[B,C]}",
                "{'page':1,'last_page':1,'next_page':1,'data':[A,B,C]}",
            })
    void aListingWithEveryRecordLoads(String file) throws IOException {
        assertThat(load(withRecords(file)).refused()).isZero();
        assertThat(desk.registry.sensors).containsOnlyKeys("a", "b", "c");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'total':2,'next':'a2','data':[A]}~{'next':'a3','data':[B,C]}~{'data':[]}",
                "{'next':'?page=2','data':[A]}~{'next':'?page=3','data':[B]}~{'previous':'?page=2','data':[C]}",
                "{'total':2,'next':'a2','data':[A]}~{'total':3,'next':null,'data':[B,C]}",
                "{'total':3,'next':'a2','data':[A,B]}~{'next':'a3','data':[C]}",
                "{'total':2,'data':[A]}~{'total':2,'data':[B]}~{'total':1,'data':[C]}",
                "{'page':1,'more':true,'data':[A]}~{'page':1,'more':true,'data':[A,B]}~{'page':2,'data':[C]}",
                "{'page':1,'more':true,'data':[A]}~{'page':2,'more':false,'data':[B]}~{'page':1,'data':[C]}",
                "{'offset':0,'limit':2,'data':[A,B]}~{'offset':2,'limit':1,'data':[C]}",
                "{'total':2,'page':1,'data':[A]}~{'total':2,'page':2,'data':[B]}~{'total':1,'page':1,'data':[C]}",
                "Records 2026 of 12 districts~id,lat,lon~a,1,2~b,1,3~c,1,4~"
            })
    void pagesThatDoNotShowThemselvesWholeLoadByTheirCount(String file) throws IOException {
        assertThatThrownBy(() -> load(withRecords(file))).hasMessageContaining("--expect-rows N");
        desk.expectedRows = 4L;
        assertThatThrownBy(() -> load(withRecords(file))).hasMessageContaining("has 3 rows, but --expect-rows is 4");
        assertThat(desk.registry.sensors).isEmpty();
        desk.expectedRows = 3L;
        assertThat(load(withRecords(file)).accepted()).isEqualTo(3);
    }

    /** Each page is its envelope, and then the ids of its records. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        5 | 'total':5,'next':'?page=2' ab; 'total':5,'next':'?page=3' cd; 'total':5,'next':'?page=3' e
        6 | 'total':6,'next':'?page=2','prev':'?page=1' ab; 'total':6,'next':'?page=3','prev':'?page=1' cd; 'total':6,'prev':'?page=2' ef
        5 | 'total':5,'offset':0,'limit':2 ab; 'total':5,'offset':0,'limit':2 cd; 'total':5,'offset':0,'limit':2 e
        6 | 'total':3,'page':1 ab; 'total':3,'page':2 c; 'total':4,'page':1 de; 'total':4,'page':2 fa
        9 | 'total':3,'page':1 ab; 'total':4,'page':2 cd; 'total':5,'page':1 efg; 'total':5,'page':2 hi
        0 | 'total':3,'page':1 ab; 'total':4,'page':2 c; 'total':5,'page':1 efg; 'total':5,'page':2 hi
        0 | 'total':4,'page':1 ab; 'total':3,'page':2 c; 'total':5,'page':1 efg; 'total':5,'page':2 hi
        0 | 'next':'?page=2','has_more':true ab; 'next':'?page=3','prev':'?page=2','has_more':false e
        0 | 'next':'?page=2','has_more':true ab; 'prev':'?page=2','next':'?page=3','has_more':false e
        5 | 'next':'?page=2' ab; 'next':'?page=3','prev':'?page=1' cd; 'next':'?page=3','prev':'?page=2','has_more':false e
        4 | 'total':4,'next':'?page=2' ab; 'total':4,'next':'?page=2','prev':'?page=1','has_more':false cd
        2 | 'next':'?page=1','prev':'?page=1','has_more':false ab
        0 | 'next':'?page=2','prev':'?page=1','has_more':false cd
        0 | 'next':'?page=2','prev':'?page=1' ab
        0 | 'next':'?page=2','prev':'?page=1' ab; 'prev':'?page=2' e
        0 | 'total':5,'page':1 ab; 'total':5,'page':1 cd; 'total':5,'page':3 e
        0 | 'total':4,'next':'?page=2','prev':'?page=1' ab; 'total':4,'next':'?page=2','prev':'?page=1' cd
        """)
    void oddPagesLoadByTheirCountAndAreRefusedIfTheyLackRecords(int loaded, String pages) throws IOException {
        String file = pages.replaceAll("(\\S+) (\\w+)(; |$)", "{$1,'data':[<$2>]}~")
                .replaceAll("(\\w)(?=\\w*>)", "{'id':'$1','lat':1,'lon':2},")
                .replaceAll("<|,>", "");
        if (loaded > 0) {
            desk.expectedRows = (long) loaded;
            assertThat(load(file).refused()).isZero();
        } else {
            assertThatThrownBy(() -> load(file)).hasMessageContaining("--allow-partial");
        }
        assertThat(desk.registry.sensors).hasSize(loaded);
    }

    @Test
    void pagesZeroAndTwoOfThreeAreRefused() throws IOException {
        oddPagesLoadByTheirCountAndAreRefusedIfTheyLackRecords(
                0, "'next':'?page=1','has_more':true ab; 'next':'?page=2','prev':'?page=1','has_more':false e");
    }

    @Test
    void theFirstPagesOfTwoListingsWithOneTotalAreRefused() {
        assertThatThrownBy(() -> load(withRecords("{'total':3,'data':[A,B]}~{'total':3,'data':[C,{'id':'d'}]}")))
                .hasMessageContaining("--allow-partial");
    }

    @Test
    void theReadingsOfOneSensorAreDifferentRecordsAndSoAreThoseLeftOut() throws IOException {
        desk.register(Sensor.of("a", "bike-dock", "g", 1, 2));
        desk.where.put("type", Set.of("bikes"));
        String page =
                "{'total':4,'data':[{'id':'a','time':%1$d,'value':3,'type':'bikes'},{'id':'a','time':%1$d,'value':3,'type':'docks'}]}"
                        .replace('\'', '"');
        String first = page.formatted(1_790_000_000);
        assertThat(desk.loadHistory(first + page.formatted(1_790_000_060)).summary())
                .contains("2 readings");
        assertThatThrownBy(() -> desk.loadHistory(first + first)).hasMessageContaining("2 different records");
    }

    private static String withRecords(String file) {
        return file.replaceAll("\\bA\\b", ROW)
                .replaceAll("\\bB\\b", "{'id':'b','lat':1,'lon':3}")
                .replaceAll("\\bC\\b", "{'id':'c','lat':1,'lon':4}")
                .replaceAll("\\bX\\b", "{'id':'a','lat':1,'lon':2,'bikes':7}");
    }

    private ImportReport load(String table) throws IOException {
        return desk.load(table.replace('~', '\n').replace('\'', '"'));
    }
}
