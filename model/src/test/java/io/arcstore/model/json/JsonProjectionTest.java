package io.arcstore.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonProjectionTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"a":1,"b":2,"c":3}                 | /c /a         | {"a":1,"c":3}
            {"a":{"b":1,"c":2},"d":3}           | /a/c          | {"a":{"c":2}}
            {"a":{"b":1,"c":2},"d":3}           | /a/c /a       | {"a":{"b":1,"c":2}}
            {"a":{"b":1},"d":3,"e":4}           | /a/x /d/x /e  | {"e":4}
            {"a":1,"d":{}}                      | /a /d/x       | {"a":1}
            {"a":null,"b":1.00000000000000001}  | /a /b         | {"a":null,"b":1.00000000000000001}
            {"a":[{"b":1},{"b":2,"c":3},4]}     | /a/1/b        | {"a":[null,{"b":2}]}
            {"a":[1,2,3,4,5]}                   | /a/3 /a/0 /a/9 | {"a":[1,null,null,4]}
            {"a":[1,{},3]}                      | /a/1/x /a/2   | {"a":[null,null,3]}
            {"0":1,"1":2}                       | /1            | {"1":2}
            {"a":{"b":1},"a":{"c":2}}           | /a/b /a/c     | {"a":{"c":2}}
            {"\\u0061":1,"x/y":2,"~":3,"":4}   | /a /x~1y /~0 / | {"\\u0061":1,"x/y":2,"~":3,"":4}
            { "a" : [ 1 , 2 ] , "b" : "}" }     | /a/1 /b       | {"a" : [null,2],"b" : "}"}
            {"a":1}                             | /x            | {}
            [1,2]                               | /x            | []
            7                                   | /x            | null
            """)
    void resultHasOnlyTheFieldsInTheShapeOfTheDocument(String json, String fields, String expected) {
        assertThat(project(json, List.of(fields.split(" ")))).isEqualTo(expected);
    }

    @Test
    void emptyPointerKeepsEverythingAndNoPointerNothing() {
        assertThat(project("{\"a\":1}", List.of(""))).isEqualTo("{\"a\":1}");
        assertThat(project("{\"a\":1}", List.of())).isEqualTo("{}");
    }

    @Test
    void resultNeverExceedsTheSizeOfADocument() {
        String zeros = "[" + "0,".repeat(1_000_000) + "0]";
        assertThat(project(zeros, List.of("/1000000")).length()).isEqualTo(zeros.length());
    }

    private static String project(String json, List<String> fields) {
        return new String(JsonProjection.compile(fields).projectDocument(json.getBytes(UTF_8)), UTF_8);
    }
}
