// Validates each raw message of an Engine's output against the stock dictionary.
#include <quickfix/DataDictionary.h>
#include <quickfix/Message.h>
#include <iostream>
int main(int, char** w) {
    FIX::DataDictionary d{std::string(w[1])}; long n = 0, bad = 0;
    for (std::string line; std::getline(std::cin, line);) if (line[0] == 'R') {
        n++; try { FIX::Message m(line.substr(line.find("8=FIX")), d, true); d.validate(m); } catch (std::exception& e) { if (bad++ < 3) std::cout << e.what() << line << "\n"; }
    }
    std::cout << n << " validated, " << bad << " bad\n"; return bad > 0;
}
