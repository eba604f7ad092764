#include "tools/launch/certificates.h"

#include <gmock/gmock.h>
#include <openssl/pem.h>

#include <fstream>

#include "base/core/testing.h"
#include "base/system/testing.h"
#include "tools/launch/host_certificates.h"
#include "tools/launch/x509.h"

namespace stitch {
namespace {

using ::testing::HasSubstr;
namespace fs = std::filesystem;

void TrustEachOther(const Security& one, const Security& other) {
  const std::string both = ReadPem(one, "ca.pem") + ReadPem(other, "ca.pem");
  for (const Security& security : {one, other}) std::ofstream(security.certs / "ca.pem") << both;
}

class Certificates : public ::testing::Test {
 protected:
  Certificates() {
    MakeCertificates(scratch_.path() / "ours", {}, 1);
    MakeCertificates(scratch_.path() / "theirs", {"a.example", "192.0.2.1"}, 1);
  }
  Security Of(const char* folder) const { return {scratch_.path() / folder}; }

  ScratchFolder scratch_;
};

TEST_F(Certificates, EachRoleMayCallOnlyItsOwnMethods) {
  TestPeer server(Of("ours/stitcher"));
  const std::string address = server.Serve();
  const auto allowed = [&](const char* folder) {
    TestPeer client(Of(folder));
    std::string methods;
    for (const char* method : {"ingest.echo", "query.echo", "peer.echo"}) {
      const std::string outcome = client.Outcome(address, method);
      if (outcome == "answered") {
        methods += method[0];
      } else {
        EXPECT_THAT(outcome, HasSubstr("certificate may not call"));
      }
    }
    return methods;
  };
  EXPECT_EQ(allowed("ours/stitcher"), "iqp");
  EXPECT_EQ(allowed("ours/collector"), "i");
  EXPECT_EQ(allowed("ours/reader"), "q");
}

TEST_F(Certificates, LargeMessagesPassWhole) {
  TestPeer server(Of("ours/stitcher"));
  TestPeer client(Of("ours/collector"));
  std::string large(9 << 20, '\0');
  for (size_t i = 0; i < large.size(); ++i) large[i] = static_cast<char>(i * i >> 7);
  const auto reply = client.Call(server.Serve(), "ingest.echo", {"", {Bytes(large)}}).get();
  EXPECT_TRUE(reply.value().parts.at(0).view() == large);
}

TEST_F(Certificates, AnEndWithoutThemIsPointedOut) {
  TestPeer secure(Of("ours/stitcher"));
  TestPeer plain;
  EXPECT_THAT(plain.Outcome(secure.Serve(), "peer.echo"), HasSubstr("--certs"));
  EXPECT_THAT(secure.Outcome(plain.Serve(), "peer.echo"), HasSubstr("--certs"));
}

TEST_F(Certificates, ACallerWithoutOneOfOursIsNotServed) {
  TestPeer server(Of("ours/stitcher"));
  const std::string address = server.Serve();
  // This one trusts our stitcher, so it is the stitcher that must say no.
  fs::copy_file(Of("ours/reader").certs / "ca.pem", Of("theirs/stitcher").certs / "ca.pem",
                fs::copy_options::overwrite_existing);
  EXPECT_NE(TestPeer(Of("theirs/stitcher")).Outcome(address, "query.echo"), "answered");
  EXPECT_NE(TestPeer().Outcome(address, "query.echo"), "answered");
}

TEST_F(Certificates, OnlyOurStitchersCanServe) {
  TestPeer client(Of("ours/collector"));
  for (const char* folder : {"ours/collector", "ours/reader", "theirs/stitcher"}) {
    TestPeer server(Of(folder));
    EXPECT_NE(client.Outcome(server.Serve(), "ingest.echo"), "answered") << folder;
  }
}

TEST_F(Certificates, AKeyThatIsNotTheCertificatesIsRefusedAtTheStart) {
  const std::shared_ptr<EVP_PKEY> of_another_type(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"),
                                                  EVP_PKEY_free);
  const std::shared_ptr<BIO> file(BIO_new_file((Of("ours/reader").certs / "key.pem").c_str(), "w"),
                                  BIO_free);
  PEM_write_bio_PrivateKey(file.get(), of_another_type.get(), nullptr, nullptr, 0, nullptr,
                           nullptr);
  BIO_flush(file.get());
  EXPECT_THROW(TestPeer{Of("ours/reader")}, Error);
  fs::copy_file(Of("ours/stitcher").certs / "key.pem", Of("ours/collector").certs / "key.pem",
                fs::copy_options::overwrite_existing);
  EXPECT_THROW(TestPeer{Of("ours/collector")}, Error);
}

TEST_F(Certificates, TwoAuthoritiesInOneFileAreBothTrusted) {
  TrustEachOther(Of("ours/stitcher"), Of("theirs/stitcher"));
  TestPeer ours(Of("ours/stitcher"));
  TestPeer theirs(Of("theirs/stitcher"));
  EXPECT_EQ(ours.Outcome(theirs.Serve(), "peer.echo"), "answered");
  EXPECT_EQ(theirs.Outcome(ours.Serve(), "peer.echo"), "answered");
}

TEST_F(Certificates, AnExpiredOneIsRefusedAtEitherEnd) {
  MakeCertificates(scratch_.path() / "old", {}, -1);
  TrustEachOther(Of("ours/stitcher"), Of("old/stitcher"));
  TestPeer ours(Of("ours/stitcher"));
  TestPeer old(Of("old/stitcher"));
  EXPECT_THAT(ours.Outcome(old.Serve(), "peer.echo"),
              ::testing::ContainsRegex("certificate verify failed.*has expired"));
  EXPECT_NE(old.Outcome(ours.Serve(), "peer.echo"), "answered");
}

TEST_F(Certificates, OneThatExpiresEndsItsOpenConnections) {
  std::atomic<Nanos> ahead = 0;
  TestPeer later(Of("ours/stitcher"), {.wall_clock = [&] { return WallClock() + ahead; }});
  TestPeer other(Of("ours/stitcher"));
  const std::string at_later = later.Serve();
  const std::string at_other = other.Serve();
  ASSERT_EQ(later.Outcome(at_other, "peer.echo"), "answered");
  ASSERT_EQ(other.Outcome(at_later, "peer.echo"), "answered");
  ahead = 25 * 3600 * kSecond;
  EXPECT_EQ(later.Outcome(at_other, "peer.echo"), "its certificate has expired");
  EXPECT_NE(other.Outcome(at_later, "peer.echo"), "answered");
}

TEST_F(Certificates, KeysArePrivateAndNeverOverwritten) {
  EXPECT_EQ(fs::status(Of("ours/stitcher").certs / "key.pem").permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_THROW(MakeCertificates(Of("ours").certs, {}, 1), Error);
  EXPECT_THROW(TestPeer{Of("ours")}, Error);
}

TEST_F(Certificates, EachStepOfAReplacementWorksWithFilesAsPeopleKeepThem) {
  for (const std::string ending : {"", " ", "\r\n"}) {
    const ScratchFolder work;
    const fs::path old = work.path() / "old";
    MakeCertificates(old, {}, 1);
    for (const fs::path& file : fs::recursive_directory_iterator(old)) {
      if (file.extension() != ".pem") continue;
      std::string text = ReadPem({file.parent_path()}, file.filename().c_str());
      std::ofstream(file) << text.replace(text.size() - 1, 1, ending);
    }
    MakeReplacement(work.path(), old, {}, 1, {});
    fs::path before = old;
    for (const char* step : {"step-1", "step-2", "step-3"}) {
      TestPeer server({work.path() / step / "stitcher"});
      TestPeer client({std::exchange(before, work.path() / step) / "reader"});
      EXPECT_EQ(client.Outcome(server.Serve(), "query.echo"), "answered") << step;
      EXPECT_EQ(LoadHostAuthority(before / "stitcher").replaced.empty(),
                step != std::string("step-2"));
    }
  }
}

TEST_F(Certificates, TheHostsAuthorityMayHaveAnyKindOfKeyAndItsFileOnlyThat) {
  using namespace x509;
  const Security stitcher = Of("ours/stitcher");
  for (EVP_PKEY* key :
       {EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), EVP_EC_gen("P-384"), EVP_RSA_gen(2048)}) {
    const Identity own =
        Issue(Own(key, EVP_PKEY_free), {{NID_commonName, EVP_PKEY_get0_type_name(key)}}, nullptr,
              {{NID_basic_constraints, "CA:TRUE"}}, WallClock() + 3600 * kSecond);
    std::ofstream(stitcher.certs / kHostAuthorityFile) << PrivatePem(own.key);
    EXPECT_THAT([&] { LoadHostAuthority(stitcher.certs); },
                ::testing::ThrowsMessage<Error>(HasSubstr("no certificate for the key")));
    std::ofstream(stitcher.certs / "ca.pem", std::ios::app) << CertificatePem(own);
    const Security host{scratch_.path() / "web"};
    WriteHostFolder(host.certs, Of("ours/enrol").certs, [&](const auto& public_key, const auto&) {
      return LoadHostAuthority(stitcher.certs).sign({"web", 1, 2}, public_key);
    });
    TestPeer server(stitcher);
    EXPECT_EQ(TestPeer(host).Outcome(server.Serve(), "ingest.echo"), "answered");
  }
}

TEST_F(Certificates, NoAuthoritysKeyIsKeptButTheHostsAndOnlyByStitchers) {
  using namespace x509;
  const Security stitcher = Of("ours/stitcher");
  std::vector<fs::path> kept;
  for (const auto& certificate :
       ParseCertificates(ReadPem(stitcher, "ca.pem") + ReadPem(Of("ours/etcd"), "ca.pem"))) {
    for (const auto& file : fs::recursive_directory_iterator(scratch_.path() / "ours")) {
      if (file.is_directory()) continue;
      const std::string pem = ReadPem({file.path().parent_path()}, file.path().filename().c_str());
      if (pem.find("PRIVATE KEY") == pem.npos) continue;
      const Key key = ParsePrivateKey(pem);
      if (X509_check_private_key(certificate.get(), key.get()) == 1) kept.push_back(file.path());
    }
  }
  EXPECT_THAT(kept, ::testing::ElementsAre(stitcher.certs / kHostAuthorityFile));
}

TEST(Security, WithoutTlsOnlyTheCollectorsUserMaySendAndOnlyReadersRead) {
  for (const char* role : {kLocalUserRole, kLocalReaderRole, kLocalCollectorRole}) {
    EXPECT_EQ(MayCall(role, "ingest.open"), role == kLocalCollectorRole);
    EXPECT_EQ(MayCall(role, "query.status"), role == kLocalReaderRole);
    EXPECT_FALSE(MayCall(role, "peer.retire"));
  }
}

TEST(Security, AnAddressBeyondLoopbackNeedsTlsOrConsent) {
  for (const char* address : {"127.0.0.1:1", "127.8.9.1:1", "localhost:1", "[::1]:1"}) {
    EXPECT_NO_THROW(CheckAddress(address, {})) << address;
  }
  for (const char* address : {"0.0.0.0:1", "[::]:1", "192.0.2.1:1", "127.0.0.1.example:1"}) {
    EXPECT_THROW(CheckAddress(address, {}), UsageError) << address;
    EXPECT_NO_THROW(CheckAddress(address, {.insecure = true}));
    EXPECT_NO_THROW(CheckAddress(address, {.certs = "certs"}));
  }
  for (const char* address : {"", "a", ":1", "a:", "a:65536", "a:1x", "http://a:1", "::1:1"}) {
    EXPECT_THROW(CheckAddress(address, {.insecure = true}), UsageError) << address;
  }
}

}  // namespace
}  // namespace stitch
