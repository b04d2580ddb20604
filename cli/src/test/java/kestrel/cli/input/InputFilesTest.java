package kestrel.cli.input;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cluster.CommandException;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Protection;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call.Transfers.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class InputFilesTest {
    private static final Listing LISTING = ListingFiles.small(4);
    private static final List<Row> TRANSFERS = List.of(new Row(1, 1, 1234_5000_0000L), new Row(2, 0, 1_1250_0000L));
    private static final String TRANSFER_HEADER = "account,asset,amount\n";
    private static final String NOTED = "account,asset,amount,note\n";
    private static final String PAIR_HEADER = "pair,base,quote,tick_size,lot_size";
    private static final String ORDER_HEADER =
            "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id,max_spend\n";

    private final Path folder;

    InputFilesTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "account,asset,amount\n1,USD,1234.5\n2,BTC,1.125",
                "\uFEFFAccount,ASSET, Amount \r\n1,usd, 1234.50 \r\n2,BTC,1.125\r\n",
                "Monday's deposits\n\namount\taccount\tasset\n\t\t\n1234.5\t1\tUSD\n\n1.125\t2\tBTC\n\n",
                "sep=;\naccount;asset;amount\n1;USD;1234,5\n2;BTC;1,125\n",
                "account\tasset\tamount\n1\tUSD\t1.234,5\n2\tBTC\t1,125\n",
                "account;asset;amount\n1;USD;1234.5\n2;BTC;1.125\n",
                "account;asset;amount\n1;USD;1.234,50\n2;BTC;1,125\n",
                "\"account\",\"asset\",\"amount\",note,\n1,USD,\"1,234.5\",\"a\nb\",\n2,BTC,1.125,,\n"
            })
    void filesAsPeopleSaveThemMeanTheSame(String text) throws IOException {
        assertThat(transfers(text)).isEqualTo(TRANSFERS);
    }

    @Test
    void utf16IsRead() throws IOException {
        String text = "\uFEFFaccount\tasset\tamount\r\n1\tUSD\t1234.5\r\n2\tBTC\t1.125\r\n";
        Path file = Files.writeString(folder.resolve("wide.csv"), text, UTF_16LE);
        assertThat(TransferFile.read(file, LISTING, false)).isEqualTo(TRANSFERS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void aShortLastRowNeedsItsLineEnding(Charset charset) throws IOException {
        String text = "\uFEFFaccount\tasset\tamount\tnote\r\n1\tUSD\t125";
        Path whole = Files.writeString(folder.resolve("whole.csv"), text + "\r\n", charset);
        Path cut = Files.writeString(folder.resolve("cut.csv"), text, charset);

        assertThat(TransferFile.read(whole, LISTING, false)).containsExactly(new Row(1, 1, 125_0000_0000L));
        assertThatThrownBy(() -> TransferFile.read(cut, LISTING, false)).hasMessageContaining("cut off");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                NOTED + "1,USD,5,0\n2,USD,7,\n",
                NOTED + "1,USD,5,rent\n2,USD,7,0.75\n",
                NOTED + "1,USD,5.0,50\n2,USD,7,2027-01-08\n",
                NOTED + "1,USD,5,1799413200000\n2,USD,7\n",
                "account,asset,amount,branch,note\n1,USD,5.0,100,rent\n2,USD,7.0,20,\n",
                "asset,amount,account,note\nUSD,5,1,rent\nUSD,7,2,\n",
                "account,amount,asset,note\n1,5,USD,100\n2,7,USD,20\n",
                "id,account,asset,amount\n90,1,USD,5\n91,2,USD,7\n",
                "id,account,asset,amount,note\n90,1,USD,5,a\n91,2,USD,7,\n",
                "account;asset;amount;branch\n1;USD;5;100\n2;USD;7;20\n"
            })
    void otherColumnsAreIgnoredWhereARowHasOneReading(String text) throws IOException {
        assertThat(transfers(text)).containsExactly(new Row(1, 1, 5_0000_0000L), new Row(2, 1, 7_0000_0000L));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "asset,amount,account,note | USD,12,50,2 | (amount): '12,50'",
                "asset,account,amount,note | USD,1,234,50 | could be one cell or two",
                "account,asset,amount,branch | 1,USD,5,100 | (amount): '5,100'",
                "account,asset,amount,invoice | 1,USD,1,2345 | (amount): '1,2345'",
                "asset,amount,account,a,b | USD,1,234,567.50,9 | could be one cell or two",
                "asset,note,account,amount,ref | USD,lots 3,4,7.5,100 | (note): 'lots 3,4'",
                "asset;note;account;amount;ref | USD;lots 3;4;7;100 | (note): 'lots 3;4'",
                "account,amount,note,asset,ref | 1,7.5,sold,BTC,USD | (note): 'sold,BTC'"
            })
    void aRowThatCanBeReadInTwoWaysIsRefused(String header, String row, String message) {
        assertThatThrownBy(() -> transfers(header + "\n" + row + "\n"))
                .hasMessageContaining("line 2")
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @ValueSource(strings = {"2,5,1,10", "2,50,100,0", "1,25,10,4", "5,12,5,3"})
    void aDecimalCommaInAUsualTickOrLotIsRefusedThoughTheRowLooksFull(String terms) {
        assertThatThrownBy(() -> pairWithFees(terms)).hasMessageContaining("could be one cell or two");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2.0,5,1,10", "1,1,10,20", "1,100,2,5", "1,1,5,10", "2,5,0,10", "0.01,1,25,40"})
    void wholeTicksAndLotsCanBeListedWithFees(String terms) throws IOException {
        assertThat(pairWithFees(terms).pairs()).hasSize(1);
    }

    private Listing pairWithFees(String terms) throws IOException {
        return ListingFiles.read(
                null, file(PAIR_HEADER + ",maker_fee_bps,taker_fee_bps\nX-Q,X,Q," + terms + "\n"), 1, 1);
    }

    @Test
    void aStrayCommaInAReplaceCannotChangeItsTarget() {
        String text = ORDER_HEADER.strip().replace("max_spend", "note") + "\n0,1,replace,9,BTC-USD,,,,12,50,3,7\n";
        assertThatThrownBy(() -> OrderFile.read(file(text), LISTING, _ -> {}))
                .hasMessageContaining("could be one cell or two");
    }

    @Test
    void theNotesOfRowsWithoutTheAmountShowAStrayCommaToo() {
        String text = ORDER_HEADER.strip() + """
                ,note
                0,1,new,1,BTC-USD,buy,market,ioc,,1,,1,250
                0,1,new,2,BTC-USD,buy,market,ioc,,1,,12,50
                0,1,cancel,3,BTC-USD,,,,,,1,,late
                """;
        assertThatThrownBy(() -> OrderFile.read(file(text), LISTING, _ -> {}))
                .hasMessageContaining("(max_spend): '1,250' could be one cell or two");
    }

    @ParameterizedTest
    @ValueSource(strings = {"60,500,2,", "60,500,2"})
    void aCommaInAPriceRefusesTheFile(String terms) {
        assertThatThrownBy(() -> orders("0,1,new,1,BTC-USD,sell,limit,gtc," + terms + "\n"))
                .hasMessageContaining("in two");
    }

    static Stream<Arguments> badTransfers() {
        return Stream.of(
                Arguments.of(TRANSFER_HEADER + "1,USD,\"1,234\"\n", "line 2, column 3 (amount): '1,234' could mean"),
                Arguments.of("account;asset;amount\n1;USD;1.234\n", "line 2, column 3 (amount): '1.234' could mean"),
                Arguments.of("account;asset;amount\n1;USD;1.234\n1;USD;0,5\n", "line 2, column 3"),
                Arguments.of(TRANSFER_HEADER + "1,USD,1,234\n", "line 2, column 4: '234' has no heading"),
                Arguments.of(
                        TRANSFER_HEADER + "\n1,USD,5\n\n1,USD,1e3\n", "line 5, column 3 (amount): '1e3' has an exp"),
                Arguments.of(TRANSFER_HEADER + "1,USD,1.23E-05\n", "has an exponent"),
                Arguments.of("account,asset,amount,note\n1,USD,1,250.50,\n", "line 2, column 5: has no heading"),
                Arguments.of("account,asset,amount,note\n1,USD,1,250.50\n", "'1,250.50' could be one cell or two"),
                Arguments.of("account,asset,amount,note\n1,USD,7,a\n1,USD,7\n1,USD,1,250\n", "line 4, column 3"),
                Arguments.of("account,asset,amount,note\n1,USD,+1,250.50\n", "could be one cell or two"),
                Arguments.of("account,asset,amount,note\n1,USD,12,50\n", "'12,50' could be one cell or two"),
                Arguments.of("account,asset,amount,note\n1,USD,12,50\n2,USD,7,5\n", "'12,50' could be one cell or two"),
                Arguments.of("account,asset,amount,note\n1,USD,12,5\n2,USD,7\n", "'12,5' could be one cell or two"),
                Arguments.of("account,asset,amount,note\n1,USD,1.250,5\n2,USD,7\n", "could be one cell or two"),
                Arguments.of("account,asset,amount,note\n1,USD,12,50\n2,USD,1.250,00\n", "could be one cell or two"),
                Arguments.of(NOTED + "1,USD,7,rent\n2,USD,12,50\n", "line 3, column 3 (amount): '12,50' could be"),
                Arguments.of(NOTED + "1,USD,12,5\n2,USD,7.25,\n", "line 2, column 3 (amount): '12,5' could be"),
                Arguments.of(NOTED + "1,USD,7.0,100234\n2,USD,12,50\n", "line 3, column 3 (amount): '12,50' could be"),
                Arguments.of(NOTED + "1,USD,7,rent\n2,USD,1.250,00\n", "'1.250,00' could be one cell or two"),
                Arguments.of("account,asset,amount,note,ref\n1,USD,7,rent,a\n2,USD,1,00,000\n", "'1,00' could be"),
                Arguments.of(NOTED + "1,USD,5,00\n2,USD,7,1500\n", "'5,00' could be one cell or two"),
                Arguments.of(NOTED + "1,USD,7.0,1002\n2,USD,12,50\n", "line 3, column 3 (amount): '12,50' could be"),
                Arguments.of(NOTED + "1,USD,1,250.50\n2,USD,7,rent\n", "'1,250.50' could be one cell or two"),
                Arguments.of(NOTED + "1,USD,1,250\n2,USD,7,100234\n", "'1,250' could be one cell or two"),
                Arguments.of("account\tasset\tamount\n1\tUSD\t1.500\n", "'1.500' could mean 1500"),
                Arguments.of("account|asset|amount\n1|USD|1.500\n", "'1.500' could mean 1500"),
                Arguments.of(TRANSFER_HEADER + "1,USD,-5\n", "is not positive"),
                Arguments.of(TRANSFER_HEADER + "1,USD,0.000000001\n", "8 decimals"),
                Arguments.of(TRANSFER_HEADER + "1,USD,90000000000\n2,USD,90000000000\n", "line 3, column 3"),
                Arguments.of(TRANSFER_HEADER + "0,USD,5\n", "line 2, column 1 (account)"),
                Arguments.of(TRANSFER_HEADER + "1,EUR,5\n", "line 2, column 2 (asset)"),
                Arguments.of(TRANSFER_HEADER + "1,USD\n", "line 2, column 3 (amount): is empty"),
                Arguments.of(TRANSFER_HEADER + "1,USD,5\n1,\"USD,5\n", "line 3, column 2"),
                Arguments.of("1,USD,5\n" + TRANSFER_HEADER, "expected the header account,asset,amount"),
                Arguments.of("1;USD;1 250,00\naccount;asset;amount\n2;USD;5\n", "expected the header"),
                Arguments.of("1,USD,1E-08\n" + TRANSFER_HEADER + "2,USD,5\n", "expected the header"),
                Arguments.of("account,amount\n1,5\n", "line 1: the header has no column asset"),
                Arguments.of("account,asset,amount,Amount\n", "column 4 (amount): appears twice"),
                Arguments.of("", "expected the header"));
    }

    @ParameterizedTest
    @MethodSource("badTransfers")
    void aBadFileIsRefusedWithItsPlace(String text, String message) {
        assertThatThrownBy(() -> transfers(text))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining(message);
    }

    @Test
    void pairsAreConvertedToUnits() throws IOException {
        Listing listing = ListingFiles.read(
                file("asset,decimals\nUSD,2\n"), file(PAIR_HEADER + ",taker_fee_bps\nX-USD,X,USD,0.05,10,7\n"), 1, 4);
        assertThat(listing.pairs()).containsExactly(new Pair(0, "X-USD", 1, 0, 10_0000_0000L, 50, 0, 7, 1000, 0));
    }

    @Test
    void aPairsProtectionIsRead() throws IOException {
        Path pairs = file(PAIR_HEADER
                + ",collar_bps,min_value,max_quantity\nX-USD,X,USD,1,0.5,300,10.5,20\nY-USD,Y,USD,1,1,,,\n");
        assertThat(ListingFiles.read(file("asset,decimals\nUSD,2\n"), pairs, 1, 4)
                        .pairs())
                .extracting(Pair::protection)
                .containsExactly(new Protection(300, 1050, 40), Protection.NONE);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Total,2 | X-USD,X,USD,1,1,, | line 3, column 1 (asset): 'Total' looks like a row of totals",
                "Grand total:,2 | X-USD,X,USD,1,1,, | looks like a row of totals",
                "X,8 | TOTAL,,,1,1,, | if this is a row of totals",
                "X,18 | X-USD,X,USD,1,1,, | line 3: with 18 decimals, all accounts together could hold only 9 X",
                "X,0 | X-USD,X,USD,1,1,5, | line 2: a fee of 5 bps would overcharge",
                "X,8 | X-USD,X,USD,1,1,,2.5 | line 2: the largest quantity must be a multiple of the lot size",
                "X,8 | X-USD,X,USD,1,1,,-2 | cannot be negative"
            })
    void aListingThatWouldDoHarmIsRefused(String asset, String pair, String message) throws IOException {
        Path assets = file("asset,decimals\nUSD,2\n" + asset + "\n");
        Path pairs = file(PAIR_HEADER + ",taker_fee_bps,max_quantity\n" + pair + "\n");
        assertThatThrownBy(() -> ListingFiles.read(assets, pairs, 1, 4))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining(message);
    }

    @Test
    void aSmallStepMayHaveAnExponent() throws IOException {
        assertThat(ListingFiles.read(null, file(PAIR_HEADER + "\nX-USD,X,USD,1E-02,5e-05\n"), 1, 4)
                        .pairs())
                .containsExactly(new Pair(0, "X-USD", 0, 1, 5000, 50, 0, 0, 1000, 0));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\n=cmd(),X,USD,1,1\n",
                "\nX-USD,X,USD,0.00001,0.0001\n",
                "\nX-X,X,X,1,1\n",
                "\nX-USD,X,USD,1,1\nx-usd,Y,USD,1,1\n",
                ",taker_fee\nX-USD,X,USD,1,1,5\n"
            })
    void badPairsAreRefused(String rest) {
        assertThatThrownBy(() -> ListingFiles.read(null, file(PAIR_HEADER + rest), 1, 4))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining(", column ");
    }

    @Test
    void anOrderThatBreaksARuleIsRejectedAlone() throws IOException {
        assertThat(orders("""
                        0,1,new,1,BTC-USD,buy,limit,post_only,100.01,0.5,,
                        0,1,new,2,BTC-USD,buy,limit,gtc,100.001,1,,
                        0,1,replace,3,BTC-USD,,,,100,0.00001,1,
                        0,1,new,4,NONE,buy,limit,gtc,100,1,,
                        0,1,new,5,BTC-USD,buy,limit,gtc,-1,1,,
                        0,1,new,6,BTC-USD,buy,limit,gtc,99999999999999999999,1,,
                        0,1,new,7,BTC-USD,buy,market,gtc,,1,,
                        0,1,new,8,BTC-USD,buy,market,ioc,,1,,0
                        0,1,cancel,9223372036854775807,BTC-USD,,,,,,1
                        """))
                .containsExactly(
                        "10001 x 5000",
                        "OFF_TICK",
                        "OFF_LOT",
                        "UNKNOWN_PAIR",
                        "BAD_PRICE",
                        "OVERFLOW",
                        "BAD_TIF",
                        "BAD_AMOUNT",
                        "0 x 0");
    }

    @Test
    void aReplaceHasItsTypeAndTif() throws IOException {
        assertThat(orders("""
                        0,1,replace,2,BTC-USD,buy,limit,gtc,100,1,1,
                        0,1,replace,3,BTC-USD,,,ioc,100,1,1,
                        0,1,replace,4,BTC-USD,,limit,fok,100,1,1,
                        0,1,replace,5,BTC-USD,,market,,100,1,1,
                        """)).containsExactly("10000 x 10000", "10000 x 10000", "10000 x 10000", "BAD_TIF");

        List<TimeInForce> tifs = new ArrayList<>();
        OrderFile.read(file(ORDER_HEADER + """
                        0,1,replace,2,BTC-USD,,,post_only,100,1,1,
                        0,1,replace,3,BTC-USD,,,,100,1,1,
                        0,1,replace,4,BTC-USD,,,ioc,100,1,1,
                        0,1,replace,5,BTC-USD,,limit,fok,100,1,1,
                        """), LISTING, row -> tifs.add(row.request.tif));
        assertThat(tifs).containsExactly(TimeInForce.POST_ONLY, TimeInForce.GTC, TimeInForce.IOC, TimeInForce.FOK);
    }

    @Test
    void aTypeOrTifThatWouldHaveNoEffectRefusesTheFile() {
        assertThatThrownBy(() -> orders("0,1,mass_cancel,1,BTC-USD,,,post_only,,,,\n"))
                .hasMessageContainingAll("tif", "does not apply");
        assertThatThrownBy(() -> orders("0,1,quote,1,BTC-USD,,market,,,,,\n"))
                .hasMessageContainingAll("type", "does not apply");
    }

    @Test
    void anOrdersFileThatWasCutOffIsRefused() {
        assertThatThrownBy(() -> orders("0,1,new,1,BTC-USD,buy,limit,gtc,100,1"))
                .hasMessageContaining("cut off");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ",expiry\n0,1,new,1,BTC-USD,buy,limit,gtc,100,1,,5\n",
                ",expires_us\n0,1,new,1,BTC-USD,buy,limit,gtc,100,1,,-5\n",
                ",self_trade\n0,1,new,1,BTC-USD,buy,limit,gtc,100,1,,allow\n",
                ",text_id\n0,1,new,1,BTC-USD,buy,limit,gtc,100,1,,é\n",
                ",cancel_on_disconnect_ms\n0,1,new,1,BTC-USD,buy,limit,gtc,100,1,,5\n",
                "\n0,1,mass_cancel,1,BTC-USD,buy,,,,,\n"
            })
    void aControlThatCannotBeUnderstoodRefusesTheFile(String rest) {
        assertThatThrownBy(() -> OrderFile.read(file(OrderFile.COLUMNS + rest), LISTING, _ -> {}))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining(", column ");
    }

    @Test
    void otherColumnsAreNotTakenForControls() throws IOException {
        List<Boolean> plain = new ArrayList<>();
        OrderFile.read(
                file(OrderFile.COLUMNS + ",value,expected,seller\n0,1,new,1,BTC-USD,buy,limit,gtc,100,1,,a,b,c\n"),
                LISTING,
                row -> plain.add(row.request.isPlain()));
        assertThat(plain).containsExactly(true);
    }

    @ParameterizedTest
    @ValueSource(strings = {"bid,ask", "bids,Ask", "buys,sells", "bids,offers"})
    void levelsUnderOtherHeadingsDoNotPullTheLadder(String headings) {
        assertThatThrownBy(() -> quotePlacesLevels(headings, "99:1,101:1"))
                .isInstanceOf(CommandException.class)
                .hasMessageMatching(".*(bids|asks).*");
    }

    @ParameterizedTest
    @ValueSource(strings = {"101:2 102:5E-05", "1.01e+2:2"})
    void levelsWithAnExponentUnderAnotherHeadingAreRefusedToo(String offers) {
        assertThatThrownBy(() -> quotePlacesLevels("bids,offers", "99:1," + offers))
                .hasMessageContaining("levels under another heading");
    }

    @Test
    void aTimeOfDayIsNoLevelIfItsHeadingSaysSo() throws IOException {
        for (String heading : List.of("local_time", "Time (UTC)", "TransactTime", "date", "created_at")) {
            assertThat(quotePlacesLevels("bids," + heading, "99:1,09:30")).containsExactly(true);
        }
        for (String heading : List.of(
                "offers", "updated_asks", "updates", "realtime_offers", "candidate", "consolidated", "sentiment")) {
            assertThatThrownBy(() -> quotePlacesLevels("bids," + heading, "9:1,09:30"))
                    .hasMessageContaining("levels under another heading");
        }
    }

    @Test
    void aQuotesTwoSidesAreNotTakenForOneCutCell() throws IOException {
        assertThat(quotePlacesLevels("bids,asks,note", "99:1 98:2,101:3,morning"))
                .containsExactly(true);
        assertThat(quotePlacesLevels("bids,asks,window_ms", "99:1 98:2,101:3")).containsExactly(true);
        assertThatThrownBy(() -> quotePlacesLevels("bids,asks,note", "99:1,101:3,5"))
                .hasMessageContaining("'101:3,5' could be one cell or two");
    }

    @Test
    void aQuoteBehindAProtectForAnUnknownPairRefusesTheFile() throws IOException {
        String start = OrderFile.COLUMNS + ",bids,asks,window_ms\n0,1,protect,1,BTC-USB,,,,,5,,,,1000\n";
        OrderFile.read(
                file(start + "0,2,quote,2,BTC-USD,,,,,,,99:1,,\n0,1,quote,2,BTC-USD,,,,,,,,,\n"), LISTING, _ -> {});

        assertThatThrownBy(() -> OrderFile.read(file(start + "0,1,quote,2,BTC-USD,,,,,,,99:1,,\n"), LISTING, _ -> {}))
                .hasMessageContainingAll("BTC-USB", "unprotected");
    }

    @Test
    void aMisspeltColumnIsOfferedEveryNameThatItResembles() {
        assertThatThrownBy(() -> OrderFile.read(file(OrderFile.COLUMNS + ",trailing_bps\n"), LISTING, _ -> {}))
                .hasMessageContaining("is it trail or trail_bps?");
    }

    private List<Boolean> quotePlacesLevels(String headings, String cells) throws IOException {
        List<Boolean> read = new ArrayList<>();
        OrderFile.read(
                file(OrderFile.COLUMNS + "," + headings + "\n0,1,quote,1,BTC-USD,,,,,,," + cells + "\n"),
                LISTING,
                row -> read.add(row.request.placesLevels()));
        return read;
    }

    private List<String> orders(String rows) throws IOException {
        List<String> read = new ArrayList<>();
        OrderFile.read(
                file(ORDER_HEADER + rows),
                LISTING,
                row -> read.add(
                        row.rejection != null
                                ? row.rejection.name()
                                : row.request.price + " x " + row.request.quantity));
        return read;
    }

    private List<Row> transfers(String text) throws IOException {
        return TransferFile.read(file(text), LISTING, false);
    }

    private Path file(String text) throws IOException {
        return Files.writeString(Files.createTempFile(folder, "", ".csv"), text);
    }
}
