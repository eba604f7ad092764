// A middle tier on Tokio, which makes one call. With several threads, they steal each other's tasks.
// Arguments: where to listen, the back end, the truth file and the number of threads.

use std::fs::File;
use std::io::{Result, Write};
use std::sync::{Arc, Mutex};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Builder;

struct Service {
    backend: String,
    idle: Mutex<Vec<TcpStream>>,
    truth: File,
}

fn now() -> i64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

async fn call(service: &Service, path: String) -> Result<()> {
    let idle = service.idle.lock().unwrap().pop();
    let mut back = match idle {
        Some(back) => back,
        None => TcpStream::connect(&service.backend).await?,
    };
    back.write_all(format!("GET {path} HTTP/1.1\r\nHost: lab\r\n\r\n").as_bytes()).await?;
    back.read(&mut [0; 4096]).await?;
    service.idle.lock().unwrap().push(back);
    Ok(())
}

async fn serve(service: Arc<Service>, mut connection: TcpStream) -> Result<()> {
    let (client, mut buffer) = (connection.peer_addr()?, [0; 4096]);
    while let size @ 1.. = connection.read(&mut buffer).await? {
        let start = now();
        let head = String::from_utf8_lossy(&buffer[..size]).into_owned();
        let numbers: Vec<u64> = head.split(['/', ' ']).filter_map(|w| w.parse().ok()).collect();
        let (request, hop, account) = (numbers[0], numbers[1], numbers[2]);
        call(&service, format!("/commit/{request}/{}/{account}", hop * 16 + 1)).await?;
        let line = format!(
            "{{\"type\":\"hop\",\"request\":{request},\"hop\":{hop},\"parent\":null,\
             \"host\":\"rust\",\"client\":\"{client}\",\
             \"start_mono_ns\":{start},\"end_mono_ns\":{}}}\n",
            now()
        );
        (&service.truth).write_all(line.as_bytes())?;
        connection.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nok\n").await?;
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let truth = File::options().append(true).open(&arguments[3])?;
    let service = Arc::new(Service { backend: arguments[2].clone(), idle: Mutex::default(), truth });
    let threads = arguments[4].parse().unwrap();
    Builder::new_multi_thread().worker_threads(threads).enable_all().build()?.block_on(async {
        let listener = TcpListener::bind(&arguments[1]).await?;
        loop {
            tokio::spawn(serve(service.clone(), listener.accept().await?.0));
        }
    })
}
