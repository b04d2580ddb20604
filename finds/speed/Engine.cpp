// Stock QuickFIX with the stock dictionary. Arguments: settings, key, secret, account, seconds, window, timer ms.
// It prints what it sends (S), every raw message that comes (R), what reaches the firm (A), and its own rejects (X). Now and then it asks for old messages again.
#include <quickfix/Application.h>
#include <quickfix/MessageStore.h>
#include <quickfix/Session.h>
#include <quickfix/ThreadedSocketInitiator.h>
#include <algorithm>
#include <atomic>
#include <chrono>
#include <mutex>
#include <random>
#include <unistd.h>
using std::string; using std::to_string;
std::mutex printing;
double now() { return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count(); }
void print(char way, const string& text) { std::lock_guard<std::mutex> l(printing); printf("%c %.3f %s\n", way, now(), text.c_str()); }
struct Log : FIX::Log, FIX::LogFactory {
    void clear() override {} void backup() override {}
    void onIncoming(const string& s) override { print('R', s); } void onOutgoing(const string&) override {} void onEvent(const string& s) override { if (s.find("Resending") != 0) print('E', s); }
    FIX::Log* create() override { return this; } FIX::Log* create(const FIX::SessionID&) override { return this; } void destroy(FIX::Log*) override {}
};
struct Firm : FIX::NullApplication {
    string key, secret, account, timer; std::atomic<long> answered{0}; std::atomic<bool> synced{false}; std::atomic<int> highest{0}; long count = 0;
    void toAdmin(FIX::Message& m, const FIX::SessionID&) override {
        string type = m.getHeader().getField(35);
        if (type == "A") { m.setField(553, key); m.setField(554, secret); m.setField(9002, account); if (timer != "0") m.setField(9001, timer); }
        else if (type == "3") print('X', m.toString());
    }
    void fromAdmin(const FIX::Message& m, const FIX::SessionID&) noexcept override { if (m.isSetField(112) && m.getField(112) == "sync-end") synced = true; }
    void fromApp(const FIX::Message& m, const FIX::SessionID&) noexcept override {
        print('A', m.toString());
        if (m.getHeader().getField(35) != "8" || string("0458").find(m.getField(150)) != string::npos) answered++;
    }
};
int main(int, char** w) {
    Firm firm; firm.key = w[2]; firm.secret = w[3]; firm.account = w[4]; firm.timer = w[7];
    double end = now() + atof(w[5]); long window = atol(w[6]), sent = 0, n = 0;
    FIX::SessionSettings settings(w[1]); FIX::MemoryStoreFactory store; Log log;
    FIX::ThreadedSocketInitiator initiator(firm, store, settings, log); initiator.start();
    FIX::SessionID id = *settings.getSessions().begin(); FIX::Session* session = FIX::Session::lookupSession(id);
    std::mt19937 r(atoi(w[4]));
    auto name = [&] { string s = to_string(++n); switch (r() % 7) { case 0: return s; case 1: return "0" + s; case 2: return string(48 - s.size(), '~') + s; case 3: return s + string(1 + r() % 30, '=');
        case 4: return "a b|" + s; case 5: return to_string(9223372036854775807L - n); default: return "ORD-" + s; } };
    auto send = [&](string type, std::map<int, string> fields) {
        FIX::Message m; m.getHeader().setField(35, type); if (type != "1") m.setField(FIX::TransactTime());
        for (auto& f : fields) m.setField(f.first, f.second);
        if (type != "1") { if (r() % 4) m.setField(1, firm.account); m.setField(55, "A-Q"); m.setField(54, "1"); if (r() % 9 == 0) m.setField(58, "note"); print('S', m.toString()); sent++; }
        FIX::Session::sendToTarget(m, id);
    };
    const char* tens[] = {"10", "10.0", "010", "10.", "10.000000000000000000"};
    double askAt = now() + 3;
    while (now() < end) {
        if (!session->isLoggedOn() || sent - firm.answered >= window) { usleep(2000); continue; }
        string first = name();
        if (r() % 4 == 0) send("D", {{11, first}, {38, "1"}, {40, "2"}, {44, "100"}, {59, r() % 2 ? "3" : "4"}});
        else {
            std::map<int, string> f{{11, first}, {38, "2"}, {40, "2"}, {44, tens[r() % 5]}}; if (r() % 3 == 0) f[18] = "6"; if (r() % 3 == 0) f[59] = "1";
            send("D", f);
            while (r() % 3 == 0) { string next = name(); send("G", {{11, next}, {41, first}, {38, to_string(1 + r() % 2)}, {40, "2"}, {44, "10"}}); first = next; }
            if (r() % 20) send("F", {{11, name()}, {41, first}});
        }
        if (window < 100) usleep(20000);
        if (now() > askAt && session->getExpectedTargetNum() > 600) {
            askAt = now() + 3; FIX::Message m; m.getHeader().setField(35, "2"); int top = session->getExpectedTargetNum() - 1;
            m.setField(7, to_string(top - 500)); m.setField(16, to_string(top)); FIX::Session::sendToTarget(m, id);
        }
    }
    for (end = now() + 100; !firm.synced && now() < end; sleep(2)) if (session->isLoggedOn()) send("1", {{112, "sync-end"}});
    // The stock validator, on every raw message, resends too, is run by Validate.cpp.
    print('E', firm.synced ? "synced" : "NOT SYNCED"); fflush(stdout); _exit(0);
}
