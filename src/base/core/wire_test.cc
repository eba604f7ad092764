#include "base/core/wire.h"

#include <gtest/gtest.h>

namespace stitch {
namespace {

TEST(Wire, ACursorWritesAStringOfAnyLengthInPlace) {
  for (const size_t size : {0, 127, 128, 16383, 16384}) {
    const std::string text(size, 'x');
    WireWriter out;
    WireCursor cursor = out.Open(size + 5);
    char* const begin = cursor.BeginString();
    cursor.Raw(text);
    cursor.EndString(begin);
    out.Close(cursor);
    WireReader in(out.view());
    EXPECT_EQ(in.String(), text);
    EXPECT_TRUE(in.done());
  }
}

}  // namespace
}  // namespace stitch
